// ctest preloads this library into the tests that are declared SINGLE_THREADED, which the TSan build omits. It aborts
// such a test when it starts a thread.
#include <dlfcn.h>
#include <pthread.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <typeinfo>

namespace {

// libstdc++ passes a polymorphic object to each thread, and the name of its type includes the thread's function.
struct ThreadState {
  virtual ~ThreadState() = default;
};

const char* get_thread_type_name(void* (*start_routine)(void*), void* argument) {
  Dl_info library = {};
  if (::dladdr(reinterpret_cast<void*>(start_routine), &library) == 0 || !std::strstr(library.dli_fname, "libstdc++"))
    return "unknown";
  return typeid(*static_cast<ThreadState*>(argument)).name();
}

// The compiler of job files joins its threads before it returns the graph, and job_test runs them under TSan.
bool is_job_compiler_thread(const char* type_name) {
  return std::strstr(type_name, "JsonLinesCompiler") || std::strstr(type_name, "GraphBuilder") ||
         std::strstr(type_name, "hash_uploads");
}

}  // namespace

extern "C" int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start_routine)(void*),
                              void* argument) noexcept {
  if (const char* type_name = get_thread_type_name(start_routine, argument); !is_job_compiler_thread(type_name)) {
    std::fprintf(stderr,
                 "A SINGLE_THREADED test starts a thread, which TSan would never check (type_name=%s). Move the test "
                 "to another program, or remove SINGLE_THREADED from its CMakeLists.txt.\n",
                 type_name);
    std::abort();
  }
  const auto create_thread = reinterpret_cast<decltype(&pthread_create)>(::dlsym(RTLD_NEXT, "pthread_create"));
  return create_thread(thread, attributes, start_routine, argument);
}
