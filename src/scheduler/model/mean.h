#pragma once

#include <algorithm>
#include <cmath>

namespace handoff {

// The arithmetic mean of the added values, or 0 if there are none.
template <typename Real>
struct Mean {
  Real sum = 0;
  Real count = 0;

  void add_value(Real value) { *this = {sum + value, count + 1}; }
  Real get_value() const { return sum / std::max<Real>(count, 1); }
  // Excludes `own_value` unless that is NaN, and shrinks the mean of few values towards 0.
  Real estimate_from_others(Real own_value) const {
    return std::isnan(own_value) ? sum / (count + 1) : (sum - own_value) / count;
  }
};

}  // namespace handoff
