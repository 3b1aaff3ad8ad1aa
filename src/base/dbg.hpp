#pragma once
#include <cstdlib>
#include <cstdio>
#include <chrono>
inline double dbg_env(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }
#define EV(n, d) ([] { static const double v = dbg_env(n, d); return v; }())
#define EMS(n, d) std::chrono::microseconds((long)(1000 * EV(n, d)))
