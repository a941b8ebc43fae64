"""Early replays: four rings with no standby lose hosts, and rings are lost with a gateway."""

import time

from common import Rings, main


class Replays(Rings):
    rings, gateways = 4, 3
    mixes = (("callers", {"sessions": 40, "large": 2}), ("stock", {"large": 1}))

    def strike(self, how, seconds, nodes):
        before = self.metric("rings_left_early_total")
        with self.cluster.failing(how, *nodes):
            time.sleep(seconds)
        early = self.metric("rings_left_early_total") - before
        self.cluster.note("struck", how=how, nodes=len(nodes), early=early)
        self.mend()
        time.sleep(self.rng.uniform(5, 9))

    def play(self, pool):
        rng, rings, gateways = self.rng, list(self.owner.rings), self.cluster.role("gateway")
        time.sleep(15)
        # After a short fault the ring comes back with streams that have already moved.
        faults = [(how, 6) for how in ("kill", "pause", "cut")]
        faults += [(how, rng.uniform(0.6, 1.9)) for how in ("pause", "cut", "mute", "deaf")]
        for how, seconds in rng.sample(faults, len(faults)):
            self.strike(how, seconds, [rng.choice(self.hosts_of(rng.choice(rings)))])
        for how in ("kill", "pause", "cut"):
            self.strike(how, 15, [*self.hosts_of(rng.choice(rings)), rng.choice(gateways)])
        # The gateway dies just after it has moved the streams.
        with self.cluster.failing("pause", *self.hosts_of(rng.choice(rings))):
            time.sleep(rng.uniform(0.7, 1.2))
            self.strike_gateway(rng.choice(gateways))
        self.mend()
        loading = pool.submit(self.owner.load, "load")
        time.sleep(rng.uniform(3, 7))
        self.strike("pause", 5, [rng.choice(self.hosts_of(rng.choice(rings)))])
        self.cluster.expect("the reload ended", "error" not in loading.result())

    def strike_gateway(self, node):
        with self.cluster.failing("kill", node):
            time.sleep(3)


def more(r):
    lone = [each["early"] for each in r.noted("struck") if each["nodes"] == 1]
    r.counts[f"rings left early at each fault of one host: {lone}"] = 1
    r.require(sum(lone), "no ring was left early")
    lines = r.last("usage", "--by", "request")["requests"]
    r.counts["bills with repeated rows"] = sum(bool(line["repeated_rows"]) for line in lines)


main(Replays, more)
