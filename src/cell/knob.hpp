#pragma once
#include <cstdio>
#include <cstdlib>
// Experiment only: an environment variable replaces a constant.
#define KNOB(name, value) ([] { static const double knob = std::getenv("X_" #name) ? std::atof(std::getenv("X_" #name)) : (value); return knob; }())
