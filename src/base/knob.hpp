#pragma once
#include <cstdio>
#include <cstdlib>
#define KNOB(n, d) ([] { static const double v = getenv(#n) ? atof(getenv(#n)) : (d); return v; }())
#define DBG(now, f, ...) do { if (KNOB(TRACE,0)) fprintf(stderr, "%.3f " f "\n", (now).time_since_epoch().count() / 1e6, __VA_ARGS__); } while (0)
