"""Tests of port allocation."""

import subprocess
import sys
import unittest
from pathlib import Path

from support import allocate_address, list_candidate_ports, parse_address


class CandidatePortTest(unittest.TestCase):
    def test_excludes_the_ephemeral_range(self) -> None:
        expected = [*range(10_000, 16_384), *range(32_768, 65_536)]
        self.assertEqual(sorted(list_candidate_ports("16384\t32767\n")), expected)

    def test_another_process_does_not_get_an_allocated_port(self) -> None:
        _, port = parse_address(allocate_address())
        script = f"import support as s; s.CANDIDATE_PORTS = [{port}]; s.allocate_address()"
        result = subprocess.run(
            [sys.executable, "-c", script], cwd=Path(__file__).parent, capture_output=True
        )
        self.assertIn(b"no free port", result.stderr)
