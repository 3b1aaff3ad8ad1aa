#pragma once
#pragma GCC system_header
#include <cstdlib>
#include <cstdio>
#define X(n,d) ([]{static const double v=getenv("X_" #n)?atof(getenv("X_" #n)):d;return v;}())
