"""scripts/run-apart, on a stand-in for a test program and for the kernel's count of steal time."""

import contextlib
import io
import runpy
import tempfile
import time
import types
import unittest
from pathlib import Path

# Notes each start. A test whose name has "slow" in it takes a while, and one with "fails" fails the first time.
PROGRAM = """#!/bin/sh
cd "$(dirname "$0")"
case $KEEL_TELL_KIND:$2 in 1:*timed*) echo "The test is of the kind Timed."; exit ;; esac
echo "$2" >>starts
mkdir -p "${KEEL_LAB_LOGS:-.}/lab" && echo said >"${KEEL_LAB_LOGS:-.}/lab/n0.log"
case $2 in *timed*) mkdir timing && sleep 0.3 && rmdir timing || exit ;; esac
case $2 in *ending*) echo "A lab ends." ;; esac
case $2 in *wrong*) trap 'echo "Error: a flow was lost"; echo "Error: interrupted"; exit 1' TERM ;; esac
case $2 in *waiting*) trap 'echo "Error: interrupted"; exit 1' TERM ;; esac
case $2 in *stalled*) echo "The test is unjudged: it stalled" ;; esac
case $2 in *slow*) sleep 2 ;; esac
case $2 in *fails*) [ "$(grep -c "$2" starts)" -gt 1 ] ;; esac
"""


def load():
    return runpy.run_path(str(Path(__file__).parent.parent / "run-apart"))["Suite"].run.__globals__


class RunApart(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(contextlib.redirect_stdout(io.StringIO()))
        self.program, self.logs, self.script = self.folder / "program", self.folder / "logs", load()
        self.program.write_text(PROGRAM)
        self.program.chmod(0o755)

    def suite(self, tests, seconds=()):
        kinds = {test: next((kind for kind in ("timed", "calm") if kind in test), "strict") for test in tests}
        return self.script["Suite"](str(self.program), kinds, self.logs, dict(seconds))

    def play(self, tests, steal, **constants):
        """Returns the tests that failed, and how often each was void."""
        self.script.update(constants, seconds_stolen=lambda cpus: steal * len(cpus) * time.monotonic(), WINDOW_S=0.4)
        suite = self.suite(tests)
        suite.run()
        self.assertEqual(len((self.folder / "starts").read_text().split()), len(tests) + suite.voids.total())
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

    def test_one_that_only_a_stall_has_excused_is_unjudged_and_one_that_fails_all_the_same_has_failed(self):
        self.script.update(seconds_stolen=lambda cpus: 0)
        suite = self.suite(["sound", "stalled", "stalled_fails"])
        suite.run()
        self.assertEqual((suite.unjudged, list(suite.failures)), ({"stalled": "it stalled"}, ["stalled_fails"]))

    def test_timed_tests_run_one_at_a_time_though_there_is_room_for_more(self):
        self.assertEqual(self.play(["timed_1", "timed_2", "timed_3"], steal=0, CPUS_FOR={"timed": 1}), ([], {}))

    def test_timed_and_long_tests_start_first(self):
        suite = self.suite(["calm", "short", "long", "timed"], {"calm": 90, "short": 5, "long": 50})
        self.assertEqual(suite.waiting, ["timed", "long", "short", "calm"])

    def test_only_the_logs_of_failures_are_kept(self):
        self.play(["a::passes", "a::fails"], steal=0)
        kept = sorted(str(path.relative_to(self.logs)) for path in self.logs.rglob("*") if path.is_file())
        self.assertEqual(kept, ["a.fails/lab/n0.log", "a.fails/output.txt"])

    def test_one_that_starts_no_lab_has_its_only_run_when_it_is_asked_for_its_kind(self):
        kinds, failures = self.script["ask_for_kinds"](str(self.program), ["timed", "passes", "fails"], self.logs)
        self.assertEqual((kinds, list(failures)), ({"timed": "timed"}, ["fails"]))

    def test_a_host_that_is_busy_gets_no_more_than_half_of_a_large_machine_and_a_crowded_one_the_least(self):
        self.script.update(CALM_BEFORE_MORE_S=0)
        suite = self.suite(["test"])
        for steal, least, most in [(0, 32, 999), (0.1, 16, 16), (0.3, 8, 8)]:
            suite.running = [types.SimpleNamespace(test="test", sample_steal=lambda steal=steal: steal)]
            for _ in range(20):
                suite.follow_the_host()
            self.assertTrue(least <= suite.budget <= most, (steal, suite.budget))
