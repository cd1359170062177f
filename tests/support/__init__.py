"""Shared code of the Python tests."""
