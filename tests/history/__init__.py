"""A black-box history checker: it records what clients send and receive, and verifies the record."""
