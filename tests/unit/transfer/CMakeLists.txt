add_handoff_test(transfer handoff_transfer COST 2)
target_link_options(transfer_test PRIVATE LINKER:--wrap=pread,--wrap=pwrite,--wrap=mincore)  # See disk_test.cc.
