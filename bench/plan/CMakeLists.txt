add_executable(plan_benchmark main.cc ${PROJECT_SOURCE_DIR}/tests/unit/plan/graph_shapes.cc)
target_include_directories(plan_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit/plan)
target_link_libraries(plan_benchmark PRIVATE handoff_plan)
