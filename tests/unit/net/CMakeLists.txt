add_handoff_test(net handoff_net)
target_link_options(net_test PRIVATE LINKER:--wrap=getaddrinfo)  # See async_resolver_test.cc.
