add_handoff_test(net handoff_net)
target_link_options(net_test PRIVATE LINKER:--wrap=getaddrinfo)  # See async_resolver_test.cc.
# Run alone, this test lets its lookup fail while the process exits.
add_test(NAME net_lookup_at_exit COMMAND net_test --gtest_filter=AsyncResolverTest.DestructionDrops*)
