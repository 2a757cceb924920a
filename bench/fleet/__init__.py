"""The benchmark for many machines. run_fleet.py and report_fleet.py are its commands."""
