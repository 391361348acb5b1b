if(NOT HANDOFF_SANITIZER)
  add_library(thread_guard MODULE thread_guard.cc)
  # Shows that the guard takes effect in a test program. ctest counts an abort as a failure, so a shell runs the program.
  add_test(NAME thread_guard COMMAND sh -c "$0 --gtest_filter=AsyncResolverTest.* || :" $<TARGET_FILE:net_test>)
  declare_single_threaded(thread_guard)
  set_tests_properties(thread_guard PROPERTIES PASS_REGULAR_EXPRESSION "test starts a thread")
endif()
