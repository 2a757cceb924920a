"""Checks docs/reference/guarantees.md from outside, with no code from src/workload. See run.sh."""
