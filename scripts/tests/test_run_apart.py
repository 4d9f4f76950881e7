"""scripts/run-apart, on a stand-in for a test program and for the kernel's count of steal time."""

import contextlib
import io
import runpy
import tempfile
import time
import unittest
from pathlib import Path

# Notes each start. A test whose name has "slow" in it takes a while, and one with "fails" fails the first time.
PROGRAM = """#!/bin/sh
cd "$(dirname "$0")"
echo "$2" >>starts
case $2 in *ending*) echo "A lab ends." ;; esac
case $2 in *wrong*) trap 'echo "Error: a flow was lost"; echo "Error: interrupted"; exit 1' TERM ;; esac
case $2 in *waiting*) trap 'echo "Error: interrupted"; exit 1' TERM ;; esac
case $2 in *slow*) sleep 2 ;; esac
case $2 in *fails*) [ "$(grep -c "$2" starts)" -gt 1 ] ;; esac
"""


class RunApart(unittest.TestCase):
    def play(self, tests, steal, **constants):
        """Returns the tests that failed, and how often each was void."""
        suite_of = runpy.run_path(str(Path(__file__).parent.parent / "run-apart"))["Suite"]
        with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()):
            program = Path(folder, "program")
            program.write_text(PROGRAM)
            program.chmod(0o755)
            script = suite_of.run.__globals__
            script.update(constants, seconds_stolen=lambda cpus: steal * len(cpus) * time.monotonic(), WINDOW_S=0.4)
            suite = suite_of(str(program), tests)
            suite.run()
            self.assertEqual(len(Path(folder, "starts").read_text().split()), len(tests) + suite.voids.total())
        return list(suite.failures), dict(+suite.voids)

    def test_a_failure_stands_although_a_second_run_would_pass(self):
        self.assertEqual(self.play(["slow", "slow_fails"], steal=0.2), (["slow_fails"], {}))

    def test_so_does_one_on_an_unfit_host_once_the_time_for_void_runs_is_over(self):
        self.assertEqual(self.play(["slow_fails"], steal=1, NO_VOIDS_AFTER_S=0), (["slow_fails"], {}))

    def test_a_run_that_would_have_passed_is_void_too_but_not_for_ever(self):
        self.assertEqual(self.play(["slow"], steal=1), ([], {"slow": 5}))

    def test_one_that_is_taking_its_lab_down_keeps_its_verdict(self):
        self.assertEqual(self.play(["slow_ending_fails"], steal=1), (["slow_ending_fails"], {}))

    def test_so_does_one_that_had_failed_when_it_was_interrupted_and_had_yet_to_say_so(self):
        self.assertEqual(self.play(["slow_wrong"], steal=1), (["slow_wrong"], {}))

    def test_one_whose_error_is_the_interruption_is_void(self):
        self.assertEqual(self.play(["slow_waiting"], steal=1), ([], {"slow_waiting": 5}))
