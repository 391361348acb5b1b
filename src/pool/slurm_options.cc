#include "pool/slurm_options.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/units.h"

namespace handoff {
namespace {

// Returns the value of the last option with one of the two names. `short_name` may be empty.
std::optional<std::string> find_option(std::span<const std::string> options, const std::string& name,
                                       const std::string& short_name = "") {
  std::optional<std::string> value;
  for (size_t index = 0; index < options.size(); ++index) {
    const std::string& option = options[index];
    if (option == name || (!short_name.empty() && option == short_name)) {
      value = index + 1 < options.size() ? options[index + 1] : "";
    } else if (option.starts_with(name + "=")) {
      value = option.substr(name.size() + 1);
    } else if (!short_name.empty() && option.starts_with(short_name)) {
      value = option.substr(short_name.size());
    }
  }
  return value;
}

// Returns 0 if `text` is no size. Slurm's default unit is the MiB, and all its units are powers of 1024.
uint64_t parse_slurm_size(std::string text) {
  if (text.ends_with('B') || text.ends_with('b')) text.pop_back();
  if (!text.empty() && absl::ascii_isdigit(text.back())) text += 'M';
  return parse_size(text).value_or(0);
}

}  // namespace

absl::Status check_sbatch_options(std::span<const std::string> options) {
  struct RefusedOption {
    const char* name;
    const char* short_name;
    const char* reason;
  };
  constexpr RefusedOption kRefusedOptions[] = {
      {"--array", "-a", "the pool submits one job for each worker, up to --max-workers"},
      {"--clusters", "-M", "the pool looks for its jobs on the cluster of its own slurm.conf"},
      {"--job-name", "-J", "the pool recognizes its jobs by their name"},
      {"--test-only", "", "no worker would start"},
      {"--wait", "-W", "the pool must not wait for the end of a job"},
      {"--wrap", "", "the pool submits its own script; use `handoff pool command` to run another"}};
  for (const auto& [name, short_name, reason] : kRefusedOptions) {
    if (find_option(options, name, short_name))
      return absl::InvalidArgumentError(fmt::format("omit the sbatch option {}: {}", name, reason));
  }
  // sbatch would take a word that is not the value of an option for the script.
  for (size_t index = 0; index < options.size(); ++index) {
    const std::string_view previous = index == 0 ? std::string_view() : options[index - 1];
    const bool may_be_value = previous.starts_with('-') && previous.find('=') == previous.npos;
    if (options[index].starts_with('-') || (may_be_value && !options[index].ends_with(".sbatch"))) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} is not an option of sbatch: the pool submits its own script, and --worker-option passes an "
                    "option to the workers",
                    options[index]));
  }
  return absl::OkStatus();
}

std::optional<pb::WorkerShape> predict_worker_shape(std::span<const std::string> options,
                                                    std::span<const std::string> worker_options) {
  const auto has_prefix = [](std::span<const std::string> words, std::initializer_list<std::string_view> prefixes) {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) {
      return std::ranges::any_of(words, [&](const std::string& word) { return word.starts_with(prefix); });
    });
  };
  if (has_prefix(options, {"--exclusive", "--gpus", "--gres", "--mincpus", "--ntasks", "--tres", "-G", "-n"}) ||
      has_prefix(worker_options, {"--cpus", "--memory", "--resource", "--directory"}))
    return std::nullopt;
  uint32_t cpus = 0;
  if (!absl::SimpleAtoi(find_option(options, "--cpus-per-task", "-c").value_or(""), &cpus)) return std::nullopt;
  pb::WorkerShape shape;
  shape.set_cpus(cpus);
  shape.set_memory_bytes(std::max(parse_slurm_size(find_option(options, "--mem").value_or("")),
                                  cpus * parse_slurm_size(find_option(options, "--mem-per-cpu").value_or(""))));
  shape.set_is_ephemeral(true);
  return shape.memory_bytes() == 0 ? std::nullopt : std::optional(shape);
}

}  // namespace handoff
