// The inherited variables that --resume does not compare.
#pragma once

#include <map>
#include <string>
#include <string_view>

namespace handoff {

// Whether `name` belongs to a login, a terminal, a batch system, a module system or a credential, so that it cannot be
// a setting of the user's.
bool is_exempt_variable(const std::string& name);

// Whether release 0.3.0 would have left `name` out of its record of the environment `values`, although it is not
// exempt.
bool was_exempt_variable(const std::string& name, const std::map<std::string, std::string_view>& values);

}  // namespace handoff
