"""An expected failure excuses one symptom of one statement, and nothing else. B231."""

import pytest

pytest_plugins = ["pytester"]


def test_only_the_named_symptom_is_expected(pytester):
    pytester.makepyfile("""
        import pytest
        from harness import known_bug

        def bug(**options):
            return known_bug("name", "^AssertionError: assert 1 == 2", **options)

        @pytest.fixture
        def broken():
            assert 1 == 2

        def test_it_shows():
            with bug():
                assert 1 == 2

        def test_a_case_without_it():
            with bug(when=False):
                pass

        def test_a_failed_fixture(broken):
            with bug():
                assert 1 == 2

        def test_an_earlier_failure():
            assert 1 == 2
            with bug():
                assert 1 == 2

        def test_another_symptom():
            with bug():
                assert 1 == 3

        def test_it_shows_in_another_case():
            with bug(when=False):
                assert 1 == 2

        def test_it_is_fixed():
            with bug():
                pass
    """)
    outcomes = pytester.runpytest_inprocess("-p", "no:timeout")
    outcomes.assert_outcomes(xfailed=1, passed=1, errors=1, failed=4)
    assert outcomes.ret == pytest.ExitCode.TESTS_FAILED
