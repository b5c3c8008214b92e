"""Tests of port allocation."""

import unittest

from support import list_candidate_ports


class CandidatePortTest(unittest.TestCase):
    def test_excludes_the_ephemeral_range(self) -> None:
        expected = [*range(10_000, 16_384), *range(32_768, 65_536)]
        self.assertEqual(sorted(list_candidate_ports("16384\t32767\n")), expected)
