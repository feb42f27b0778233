"""Strict expected failures, for the tests of the open bugs in the README."""

import pytest


def expect_failure(message):
    """Accepts only an assertion that fails with `message`, so a broken setup fails the test."""
    expected_error = pytest.RaisesExc(AssertionError, match=f"^{message}")
    return pytest.mark.xfail(strict=True, raises=expected_error, reason=message)
