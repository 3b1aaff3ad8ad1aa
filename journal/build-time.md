# Build time

**Problem.** About 390 small C++ files each parse Boost, fmt or nlohmann-json again, three times in CI
(release, sanitizers, clang-tidy), and a new user may have two cores.

The scripts compile each module as one translation unit (CMake's unity build). The whole tree with its
tests then took 806 CPU-seconds on the shared EPYC host. The price is that names in anonymous namespaces
must be unique within a module; three constants were not. A plain `cmake -B build` still compiles file by
file, which is quicker after a small edit, and the scripts keep such a directory as it is.

Under the sanitizers, the HTTP module took 226 s as one unit and held up the whole build; file by file, its
longest takes 136 s. Without frame pointers, AddressSanitizer spent 59% of `NeighborFloodTest` storing wrong
stacks. We stopped it after 320 s; with them it passes in 215 s. Both figures are from a loaded host.
