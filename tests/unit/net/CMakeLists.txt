add_handoff_test(net handoff_net)
