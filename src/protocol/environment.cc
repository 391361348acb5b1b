#include "protocol/environment.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>

#include "base/checksum.h"

namespace handoff {
namespace {

// Bounds the size of a variable that differs on every worker.
constexpr size_t kMaxDigestCount = 64;
// A shorter number may be part of any path.
constexpr size_t kMinJobIdLength = 4;

// Keep docs/resume.md equal to this list.
constexpr const char* kVolatilePatterns[] = {
    // The session.
    "_", "__*", "_CE_*", "_LMFILES_", "_ModuleTable*", "COLORFGBG", "COLORTERM", "COLUMNS", "DBUS_*", "DISPLAY",
    "EDITOR", "GIT_ASKPASS", "GNOME_*", "GPG_TTY", "HISTFILE", "HOME", "HOSTNAME", "INVOCATION_ID", "ITERM_*",
    "JOURNAL_STREAM", "JPY_*", "KITTY_*", "KONSOLE_*", "LC_TERMINAL*", "LESS*", "LINES", "LOGNAME", "LS_COLORS", "MAIL",
    "MOTD_SHOWN", "OLDPWD", "PAGER", "PROMPT_COMMAND", "PS1", "PWD", "PYTEST_*", "SHELL", "SHLVL", "SSH_*", "STY",
    "SUDO_*", "TERM", "TERMCAP", "TERM_*", "TMP", "TMPDIR", "TMUX*", "USER", "VSCODE_*", "WINDOWID", "WSL*",
    "XAUTHORITY", "XDG_*", "SYSTEMD_EXEC_PID", "*_SOCK", "*_SOCKET",
    // The allocation.
    "*_NUM_THREADS", "*_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "HANDOFF_*", "HYDRA_*", "I_MPI_*", "JOB_ID", "LSB_*",
    "LSF_*", "OMPI_*", "PBS_*", "PMI_*", "PMIX_*", "PRTE_*", "SBATCH_*", "SGE_*", "SLURM*", "SRUN_*",
    "ZE_AFFINITY_MASK",
    // The installed programs.
    "BASH_FUNC_*module*", "BASH_FUNC_ml%%", "CLASSPATH", "CMAKE_*", "CONDA_*", "CPATH", "EBDEVEL*", "EBEXTSLIST*",
    "EBROOT*", "EBVERSION*", "INFOPATH", "LD_LIBRARY_PATH", "LIBRARY_PATH", "LMOD_*", "LOADEDMODULES", "MAMBA_*",
    "MANPATH", "MODULEPATH*", "MODULESHOME", "MODULES_*", "NVM_*", "PATH", "PERL5LIB", "PIXI_*", "PKG_CONFIG_PATH",
    "PYENV_*", "PYTHONPATH", "R_LIBS*", "RBENV_*", "SPACK_*", "VIRTUAL_ENV*",
    // Credentials and proxies.
    "*ACCESS_KEY*", "*API_KEY", "*PASSWORD*", "*SECRET*", "*TOKEN", "*_PROXY", "*_proxy", "KRB5CCNAME"};

bool matches_any_pattern(const std::string& name, const auto& patterns) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return fnmatch(pattern.c_str(), name.c_str(), 0) == 0; });
}

}  // namespace

EnvironmentDigests EnvironmentDigests::hash_assignments(const std::vector<std::string_view>& assignments) {
  std::map<std::string, std::string_view> values;
  for (const std::string_view assignment : assignments) {
    if (const size_t separator = assignment.find('='); separator != assignment.npos)
      values[std::string(assignment.substr(0, separator))] = assignment.substr(separator + 1);
  }
  const std::string search_path = fmt::format(":{}:", values["PATH"]);
  const std::string_view job_id = values["SLURM_JOB_ID"];
  EnvironmentDigests environment;
  environment.is_known_ = true;
  for (const auto& [name, value] : values) {
    const bool is_installation =
        value.starts_with('/') && search_path.find(fmt::format(":{}/bin:", value)) != search_path.npos;
    const bool is_scratch =
        value.starts_with('/') && job_id.size() >= kMinJobIdLength && value.find(job_id) != value.npos;
    // Users choose these names too.
    const bool is_from_launcher =
        (name == "WINDOW" && values.contains("STY")) || (name == "ENVIRONMENT" && value == "BATCH");
    if (is_installation || is_scratch || is_from_launcher || matches_any_pattern(name, kVolatilePatterns)) continue;
    std::string printable_name = name;
    std::ranges::replace_if(
        printable_name, [](char character) { return !absl::ascii_isgraph(character); }, '?');
    const auto digest = static_cast<uint32_t>(hash_bytes(fmt::format("{}={}", name, value)).low);
    environment.variables_[printable_name].insert(std::max(digest, 1U));
  }
  return environment;
}

EnvironmentDigests EnvironmentDigests::hash_own_environment() {
  std::vector<std::string_view> assignments;
  for (char** variable = environ; *variable != nullptr; ++variable) assignments.emplace_back(*variable);
  return hash_assignments(assignments);
}

EnvironmentDigests EnvironmentDigests::parse_text(std::string_view text) {
  EnvironmentDigests environment;
  environment.is_known_ = !text.empty();
  for (const absl::string_view variable : absl::StrSplit(absl::string_view(text.data(), text.size()), ' ')) {
    const std::pair<std::string, absl::string_view> parts = absl::StrSplit(variable, '=');
    for (const absl::string_view digits : absl::StrSplit(parts.second, ',')) {
      if (uint32_t digest = 0; absl::SimpleHexAtoi(digits, &digest)) environment.variables_[parts.first].insert(digest);
    }
  }
  return environment;
}

std::string EnvironmentDigests::format_text() const {
  std::string text;
  for (const auto& [name, digests] : variables_)
    text += fmt::format("{}{}={:x}", text.empty() ? "" : " ", name, fmt::join(digests, ","));
  return is_known_ && text.empty() ? "-" : text;
}

EnvironmentDigests::Digests EnvironmentDigests::get_digests(const std::string& name) const {
  if (const auto entry = variables_.find(name); entry != variables_.end()) return entry->second;
  return is_known_ ? Digests{0} : Digests();
}

std::set<std::string> EnvironmentDigests::merge_names(const EnvironmentDigests& other) const {
  std::set<std::string> names;
  for (const EnvironmentDigests* environment : {this, &other}) {
    for (const auto& [name, digests] : environment->variables_) names.insert(name);
  }
  return names;
}

void EnvironmentDigests::add_workers(const EnvironmentDigests& other) {
  for (const std::string& name : merge_names(other)) {
    Digests digests = get_digests(name);
    if (digests.size() < kMaxDigestCount) digests.merge(other.get_digests(name));
    variables_[name] = std::move(digests);
  }
  is_known_ |= other.is_known_;
}

std::set<std::string> EnvironmentDigests::list_changes(const EnvironmentDigests& present,
                                                       const std::vector<std::string>& ignored_patterns) const {
  if (!present.is_known_) return {};
  const auto has_several_values = [](const Digests& digests) { return digests.size() - digests.count(0) > 1; };
  std::set<std::string> names = merge_names(present);
  std::erase_if(names, [&](const std::string& name) {
    const Digests digests = get_digests(name);
    const Digests present_digests = present.get_digests(name);
    return std::ranges::includes(present_digests, digests) ||
           (has_several_values(digests) && has_several_values(present_digests)) ||
           matches_any_pattern(name, ignored_patterns);
  });
  return names;
}

}  // namespace handoff
