"""The parts of `run-full`."""
