"""Strict expected failures, for the bugs that the README lists as known issues."""

import pytest


class KnownIssueError(Exception):
    """The symptom of a known bug. Any other exception fails the test."""


def expect_known_issue(reason: str) -> pytest.MarkDecorator:
    """Marks a test that must end with KnownIssueError, so that it fails once the bug is gone."""
    return pytest.mark.xfail(reason=reason, raises=KnownIssueError, strict=True)


def check_known_issue(is_bug_present: bool, observation: str) -> None:
    if is_bug_present:
        raise KnownIssueError(observation)
