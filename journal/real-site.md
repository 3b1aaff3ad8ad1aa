# The whole festival on real processes

**The question for a borrowed host.** Every full-size figure is simulated, and the one run of 400 real daemons had no radio model ([time-table.md](time-table.md)).
With the backbone in the model, do 400 daemons and 10,000 pages on real TCP stay at 0.99 good sessions for 15 minutes with flat memory, also while 10% of the poles lose power,
and do they agree with `simulate` within 10%? The development machine's 32 cores are shared, so it cannot keep the radio within 10 ms of real time.
The smallest setup that may answer is one idle 32-core host; several hosts are needed only if that one is overloaded.

**The question for several hosts.** One idle host is 60 to 75% busy and keeps the median lag under 1 ms, but the p99 is 20 ms in the bursts after each publication, and its 64 GiB hold only caches of 64 MiB.
Do eight hosts of 8 cores for the processes, and one for the radios, give a valid run with the scenario's own caches?
