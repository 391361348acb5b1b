#pragma once
// TUNING-ONLY
#include <cstdlib>
#include <cstring>
#include <string>
inline double tune_value(const char* file, const char* text, double value) {
  std::string name = strrchr(file, '/') + 1;
  name = name.substr(0, name.find('.')) + "_" + text;
  for (char& c : name)
    if (c == '.') c = 'p';
  const char* v = getenv(name.c_str());
  return v ? atof(v) : value;
}
#define TUNE(x)                                          \
  ([] {                                                  \
    static const double v = tune_value(__FILE__, #x, x); \
    return v;                                            \
  }())
#define DBG(level, ...)                                           \
  do {                                                            \
    static const int l = getenv("DBG") ? atoi(getenv("DBG")) : 0; \
    if (l & level) fmt::print(__VA_ARGS__);                       \
  } while (0)
