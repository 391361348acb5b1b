add_handoff_library(simulation handoff_scheduler handoff_worker handoff_job)
target_include_directories(handoff_simulation PUBLIC ..)
add_executable(handoff_simulator main.cc)
target_link_libraries(handoff_simulator PRIVATE handoff_simulation)

# The fixed seeds of CI. A sanitizer makes each seed ten or more times slower, so those builds run the first tenth.
set(seed_count 3000)
if(HANDOFF_SANITIZER)
  set(seed_count 300)
endif()
add_test(NAME simulation_seeds COMMAND handoff_simulator faults --count ${seed_count} --processes 2)
add_test(NAME hostile_seeds COMMAND handoff_simulator faults --policy hostile --count ${seed_count} --processes 2)
math(EXPR variant_seed_count "${seed_count} / 5")
add_test(NAME hold_seeds COMMAND handoff_simulator faults --hold --count ${variant_seed_count} --processes 2)
add_test(NAME minimal_disk_seeds COMMAND handoff_simulator faults --minimal-disks --count ${variant_seed_count} --processes 2)
add_test(NAME hold_minimal_disk_seeds
         COMMAND handoff_simulator faults --hold --minimal-disks --count ${variant_seed_count} --processes 2)
add_test(NAME unreachable_worker_seeds
         COMMAND handoff_simulator faults --unreachable-worker --count ${variant_seed_count} --processes 2)
add_test(NAME import_seeds COMMAND handoff_simulator faults --imports --hold --count ${variant_seed_count} --processes 2)
add_test(NAME store_seeds COMMAND handoff_simulator faults --store --count ${variant_seed_count} --processes 2)
add_test(NAME export_seeds COMMAND handoff_simulator faults --exports --hold --count ${variant_seed_count} --processes 2)
add_test(NAME planted_bugs_apply COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/plant_bugs.py --dry-run)
