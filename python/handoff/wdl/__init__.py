"""Runs WDL workflows as handoff jobs. Only the modules of this package need miniwdl."""
