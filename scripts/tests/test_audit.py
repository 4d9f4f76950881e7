"""The parts of the audit's judges that need no lab."""

import contextlib
import io
import sys
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "audit"))
import tally
from full import selftest
from full.judge import Judge
from full.record import OUTSIDE, Episode, Policy, Record
from full.report import report
from judge import latest_expiry


class Audit(unittest.TestCase):
    def setUp(self):
        self.said = self.enterContext(contextlib.redirect_stdout(io.StringIO()))

    def test_every_check_of_full_tables_notices_its_planted_breach(self):
        self.assertTrue(selftest.run(), self.said.getvalue())

    def test_a_check_that_has_excused_most_of_its_probes_has_not_passed(self):
        self.assertEqual([tally.show("", 10, excused, 0) for excused in (0, 10, 11)], [True, True, False])

    def test_nor_has_a_run_in_which_no_flow_expired_and_a_fault_excuses_each(self):
        record = Record(Policy(), began=0, episodes=[Episode("split", 12, 17, 18)])
        selftest.send(selftest.opened(record), OUTSIDE, 20)
        judge = Judge(record)
        self.assertEqual((dict(judge.breaches), report(judge)), ({}, False))
        self.assertRegex(self.said.getvalue(), "EXCUSED .* an expired flow lets nothing in")

    def test_an_outage_excuses_only_the_flows_that_were_live_when_it_began(self):
        self.assertEqual(latest_expiry(0, 10, [(20, 30)]), 10)
        self.assertEqual(latest_expiry(0, 10, [(20, 30), (5, 8)]), 41.5)
