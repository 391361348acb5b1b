#include "simulation/worker_trace.h"

#include <cxxabi.h>
#include <fmt/ranges.h>

#include <cstdlib>
#include <memory>

#include "simulation/violation.h"

namespace handoff::simulation {
namespace {

// Returns the name of the type of `value`, followed by its identifying fields.
template <typename Value>
std::string describe_value(const Value& value) {
  const std::unique_ptr<char, decltype(&std::free)> type_name(
      abi::__cxa_demangle(typeid(Value).name(), nullptr, nullptr, nullptr), &std::free);
  std::string text = type_name.get();
  text.erase(0, text.rfind(':') + 1);
  if constexpr (requires { value.sandbox; }) text += fmt::format(" sandbox={}", value.sandbox);
  if constexpr (requires { value.assign; }) text += fmt::format(" {}", from_proto(value.assign->id()));
  if constexpr (requires { value.id; }) text += fmt::format(" {}", value.id);
  if constexpr (requires { value.ids; }) text += fmt::format(" {}", fmt::join(value.ids, " "));
  if constexpr (requires { value.job; }) text += fmt::format(" job={}", value.job);
  if constexpr (requires { value.source_address; }) text += " source=" + value.source_address;
  if constexpr (requires { value.source_url; }) text += value.source_url;
  if constexpr (requires { value.order; }) text += fmt::format(" order={}", value.order);
  if constexpr (requires { value.url; }) text += " " + value.url;
  if constexpr (requires { value.cause; }) text += " " + pb::FetchFailed::Cause_Name(value.cause);
  if constexpr (requires { value.exit; }) text += " " + value.exit.ShortDebugString();
  if constexpr (requires { value.deadline_us; }) text += fmt::format(" deadline_us={}", value.deadline_us);
  if constexpr (requires { value.line; }) text += " " + value.line;
  if constexpr (requires { value.message; }) text += " " + value.message;
  return text;
}

}  // namespace

std::string describe_event(const worker::Event& event) {
  return std::visit([](const auto& value) { return describe_value(value); }, event);
}

std::string describe_effect(const worker::Effect& effect) {
  return std::visit([](const auto& value) { return describe_value(value); }, effect);
}

}  // namespace handoff::simulation
