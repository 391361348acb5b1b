from slow_tests_first import order_tests


def test_slow_tests_are_spread_over_the_first_half():
    durations = {"a": 1, "g": 20, "h": 60, "deleted": 90}
    assert order_tests(list("abcdefgh"), durations) == list("hagbcdef")
