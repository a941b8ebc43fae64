# Why there is no back end for GPUs

The design of one rests on a measurement: whether cuBLASLt without split-K gives a row the same bits in every batch, or kernels of
our own are needed. No GPU could be had on 2027-01-08, in 12 tries, the last at 21:44 UTC. Code that has never run is no feature, so there is no CUDA code,
and the stand-in's cost has not been compared with a real stage's.

Six more tries on 2027-01-10, from 04:05 to 05:47 UTC, got no machine either. A seventh came too soon after another, and was refused.
Nor did any later try on that day, up to 12:00 UTC.
