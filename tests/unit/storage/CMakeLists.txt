add_handoff_test(storage handoff_storage SHARDS 3)
target_compile_definitions(storage_test PRIVATE SERVER_SCRIPT="${PROJECT_SOURCE_DIR}/tests/integration/object_store.py")
target_link_options(storage_test PRIVATE LINKER:--wrap=rename,--wrap=link)  # See fencing_test.cc.
