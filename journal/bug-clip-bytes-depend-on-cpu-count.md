# A clip's bytes depended on the number of CPUs

A model that tested publishing at 82b5ee6 found it. Publishing it again made a new version.

**Cause.** The output of `scale` with a matrix conversion depends on its number of slices, which followed the CPU count.

**Fix.** Filters always have eight threads, as they had on hosts with eight or more CPUs.

**Tests.** `tests/cases/publishing/republish_depends_on_cpu_count.py`.
