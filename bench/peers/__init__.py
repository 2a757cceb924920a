"""The databases that compare_peers.py measures."""
