"""The benchmark's meters, on a machine that is too busy to start them in time."""

from unittest.mock import Mock

import psutil

from ringserve.proof.bench.meter import MachineMeter, Meter


def test_a_window_that_has_already_ended_has_no_shares(monkeypatch):
    monkeypatch.setattr(psutil, "cpu_times", Mock(return_value=psutil.cpu_times(percpu=True)))
    assert MachineMeter().shares() == {"steal": 0, "busy": 0}


def test_a_run_with_no_nodes_of_its_own_lists_no_processes(monkeypatch):
    monkeypatch.setattr(psutil, "process_iter", listing := Mock(return_value=[]))
    Meter([])
    assert not listing.called
