# Where the time goes in a cell

## The questions

Slowed time and light rings hide the cost of processors, tunnels and stolen time. No run of 84 rings has finished on one machine.
So one run on rented machines is to answer these:

1. Do issue 71's targets hold at full speed and full size: steady, through a reload, with a host lost, and with a tenth lost?
2. How long does each phase of a load and a reload take, against its limit, and which machines are last?
3. What breaks first as the load rises past capacity, with clients that retry?
4. Does the self-clocked head leave enough slack on a starved machine, and on a ring whose rows cross machines?

It needs the whole cell, since routing, the fan-out of weights and the loader's work all grow with the number of rings.
