"""Which machine has each holder's copy, since two machines may use one name.

A name that moves to another machine leaves an old copy behind. If the former machine then came back
and confirmed records, the name's present copy would lack them, and nothing would show that. So a
former machine counts for nothing until the name has stopped being a holder's.
"""

from msgspec import Struct

MAX_FORMER = 8
TAKEN = "another machine has since had its name; stop it, `forget` it and start it again"


class Seat(Struct, frozen=True, array_like=True):
    holder: str
    place: str
    """See `Machine`."""
    since: int = 0
    """The log's end when the name moved there."""
    former: tuple[str, ...] = ()

    def bars(self, place: str, shared: int) -> bool:
        """A copy that has later records than `since` is the same disk, which has moved back."""
        return place in self.former and shared <= self.since

    def moved(self, place: str, last: int) -> "Seat":
        former = tuple(each for each in (*self.former, self.place) if each != place)
        return Seat(self.holder, place, last, former[-MAX_FORMER:])
