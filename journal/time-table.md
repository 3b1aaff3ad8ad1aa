# Where the time goes

**The question for several hosts.** Simulated poles have unlimited CPU and instant disks, so a simulation cannot say how much of a pole's time is computing or on disk.
400 real daemons took about 24 cores in an earlier trial, before their 10,000 clients, so one 32-core host cannot hold the site. That trial had 0.969 good sessions,
on hosts that also ran the encoders. With footage that is encoded beforehand: what are the poles' shares of CPU, disk and waiting, and does the 0.969 come from the product or from the hosts?
