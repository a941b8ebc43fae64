"""A standby reads a long tail from an etcd that gives no large answer, and walks whole ranges."""

from base64 import b64encode
from bisect import bisect_left

import pytest

from ringserve.log.etcd import folders, tail
from ringserve.log.etcd.client import NoAnswerError
from ringserve.log.etcd.requests import NEAR_RECORDS, Etcd
from ringserve.log.records import Record


class Member:
    def __init__(self, sizes):
        self.records, self.values, self.most_walked = [Record()], {}, 0
        head = tail.new("c", Record().position)
        for size in sizes:
            self.records.append(self.records[-1].followed_by(1, "keys", bytes(size)))
            for change in tail.commit(head, self.records[-1:]):
                self.values |= change.puts
        self.keys = sorted(self.values)

    def ask(self, path, within_s, key, range_end, limit):
        found = self.keys[bisect_left(self.keys, key) : bisect_left(self.keys, range_end)]
        self.most_walked = max(self.most_walked, len(found))
        if sum(len(self.values[each]) for each in found[:limit]) > 4 << 20:
            raise NoAnswerError("received message larger than max")
        pairs = [{"key": b64encode(k), "value": b64encode(self.values[k])} for k in found[:limit]]
        return {"kvs": pairs, "more": len(found) > limit}


@pytest.mark.parametrize("sizes", [[100] * 6000, [100] * 5 + [1 << 20] * 8 + [9 << 20]])
def test_the_whole_tail_comes_in_small_answers_and_short_ranges(tmp_path, sizes):
    etcd = Etcd(folders.write(tmp_path, ["127.0.0.1"], in_place=True), "c")
    etcd._client = member = Member(sizes)
    read = [Record()]
    while len(read) <= len(sizes):
        read += etcd.records_after(read[-1].index)
    assert read == member.records and member.most_walked <= NEAR_RECORDS
