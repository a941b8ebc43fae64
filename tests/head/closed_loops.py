"""A slow ring, and clients that each wait for their answers."""

from tests.head.ring import Pipeline


def slow_ring():
    """It reads the prompts of 36 clients in about 8 s, which is within `queue_s`."""
    return Pipeline(1, step_s=0.01, row_s=0.001)


def loop(ring, phases, retry_s=1):
    """Run so many clients for so many seconds, phase by phase."""
    clients = {}
    for count, seconds in phases:
        for _ in range(10 * seconds):
            for client in range(count):
                last = clients.get(client)
                if not last or last.finished or ring.now >= last.ended_at + retry_s:
                    clients[client] = ring.ask(ring.random.randint(100, 300), 5)
            ring.run(0.1)


def refusals(ring, last_s):
    ended = (each for each in ring.requests.values() if each.ended)
    return sum(each.ended_at > ring.now - last_s for each in ended)
