"""Small rings, and random requests and faults to play on them."""

from ringserve.protocol.sessions import Cancel, Share
from tests.head.ring import RING, Pipeline

FIXED = {"ignore_eos": True}


def small(**limits):
    """It runs about 2,000 rows a second, and has room for some 300 streams."""
    return Pipeline(4, step_s=0.01, row_s=4e-4, **limits)


def refused(requests):
    return [request for request in requests if request.ended]


def flood_beside_forty(start_s, end_s, flood_per_s=7, **fields):
    """The forty ask for nearly all of the ring. Return the flood's and their prompts of a time."""
    ring, many = Pipeline(2, step_s=0.004, row_s=2.65e-4), []
    flood, began = ring.offer(flood_per_s, end_s, 1000, 4, tenant="flood", **fields), ring.now
    for number in range(3 * end_s):
        pair = number // 2
        ring.after(pair / 1.5, lambda t: many.append(ring.ask(1000, 4, tenant=t)), f"t{pair % 40}")
    ring.run(end_s + 60)
    return [[r for r in each if r.arrived > began + start_s] for each in (flood, many)]


def read(requests):
    return sum(each.finished for each in requests)


def play(ring, random, options):
    """Requests with shared prefixes from three tenants, among cancels and broken links."""
    openings = [random.choices(range(256), k=random.randint(0, 80)) for _ in range(3)]
    requests = []
    for _ in range(120):
        ring.run(random.expovariate(20))
        dice = random.random()
        if dice < 0.12:
            ring.break_link()
        elif dice < 0.16:
            ring.break_gateway_link()
        elif dice < 0.2 and ring.running:
            request = random.choice(ring.running)
            request.ended = "cancelled"
            ring.head.cancel(Cancel(RING, request.session))
        elif dice < 0.6:
            prompt = random.choice(openings) + random.choices(range(256), k=random.randint(1, 90))
            tenant = random.choice("aaabc")
            share = Share(weight=2 if tenant == "b" else 1)
            answer = random.randint(1, 150)
            requests.append(ring.ask(prompt, answer, options=options(), tenant=tenant, share=share))
    ring.run_dry()
    return requests
