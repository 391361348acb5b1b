#include "cli/notices.h"

namespace handoff {

std::string_view get_library_notices() {
  static constexpr char kText[] =
#include "cli/notices.inc"
      ;
  return {kText, sizeof(kText) - 1};
}

}  // namespace handoff
