add_handoff_test(journal handoff_journal)
target_link_options(journal_test PRIVATE -Wl,--wrap=fdatasync)
