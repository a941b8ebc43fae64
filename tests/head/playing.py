"""Small rings, and random requests and faults to play on them."""

from ringserve.protocol.sessions import Cancel, Share
from tests.head.ring import RING, Pipeline

FIXED = {"ignore_eos": True}


def small(**limits):
    """It runs about 2,000 rows a second, and has room for some 300 streams."""
    return Pipeline(4, step_s=0.01, row_s=4e-4, **limits)


def refused(requests):
    return [request for request in requests if request.ended]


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
