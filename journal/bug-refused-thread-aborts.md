# The programs aborted if they could not start a thread

- **Found by:** A model that listed the documented limits.
- **Symptom:** At a limit on processes or on the address space, the scheduler and the clients ended with SIGABRT and
  "terminate called after throwing an instance of 'std::system_error'".
- **Cause:** `std::thread`, `std::async` and `asio::thread_pool` throw, and only the callers that can continue without the thread catch that.
- **Fix:** A terminate handler prints the error with the limits to check, and exits with 1, if the exception has the code EAGAIN. Every
  other uncaught exception is a bug, and still aborts.
- **Test:** `test_thread_limit.py`, which injects the error with strace.
- **Rejected:** A status from each of about 40 callers, or a `catch` in `main`. Both run destructors that can wait for work that no thread
  performs, and the second misses the threads that other threads start.
- **Cost:** None. The process ends without cleanup, as before and as after SIGKILL.
