#pragma once
#include <cstdlib>
#define KNOB(name, fallback) ([] { static const double value = std::getenv(#name) ? std::atof(std::getenv(#name)) : (fallback); return value; }())
