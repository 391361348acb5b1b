"""Builds task graphs and runs them through the `handoff` program."""

from handoff.client import Client, HandoffError, InvalidJobError, JobFailedError, JobStatus
from handoff.job import Job, Task

__all__ = ["Client", "HandoffError", "InvalidJobError", "Job", "JobFailedError", "JobStatus", "Task"]
