#pragma once
#include <cstdio>
#include <cstdlib>
inline double dbg_env(const char* n,double d){const char* v=std::getenv(n);return v?std::atof(v):d;}
#define P(n,d) ([]{static const double v=dbg_env(#n,d);return v;}())
#define TR(...) do{ if(P(trace,0)>0) std::fprintf(stderr,__VA_ARGS__);}while(0)
