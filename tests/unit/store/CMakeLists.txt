add_handoff_test(store handoff_store)
target_link_options(store_test PRIVATE LINKER:--wrap=fsync,--wrap=fdatasync)  # See power_loss_test.cc.
target_link_options(store_test PRIVATE LINKER:--wrap=rename)  # See blocked_rename_test.cc.
