add_executable(handoff_emulator collector.cc emulated_worker.cc fleet.cc main.cc)
target_link_libraries(handoff_emulator PRIVATE handoff_discovery handoff_worker)
