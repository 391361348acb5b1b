#include "protocol/exempt_variables.h"

#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <span>

namespace handoff {
namespace {

// Keep docs/resume.md equal to this list.
constexpr const char* kExemptPatterns[] = {
    // The session.
    "_", "COLORTERM", "DBUS_*", "DISPLAY", "GPG_TTY", "HOME", "HOSTNAME", "INVOCATION_ID", "JOURNAL_STREAM", "LOGNAME",
    "LS_COLORS", "MOTD_SHOWN", "OLDPWD", "PROMPT_COMMAND", "PS1", "PWD", "PYTEST_*", "SHELL", "SHLVL", "SSH_*", "STY",
    "SUDO_*", "SYSTEMD_EXEC_PID", "TERM", "TERMCAP", "TERM_PROGRAM*", "TMPDIR", "TMUX*", "USER", "VSCODE_*", "WINDOWID",
    "XAUTHORITY", "XDG_*",
    // The allocation.
    "*_NUM_THREADS", "*_VISIBLE_DEVICES", "HANDOFF_*", "PMI_*", "PMIX_*", "SBATCH_*", "SLURM*", "SRUN_*",
    // The installed programs. EnvironmentDigests compares PATH and LD_LIBRARY_PATH by their directories.
    "_CE_*", "_LMFILES_", "_ModuleTable*", "__LMOD_*", "__MODULES_*", "CONDA_*", "EBDEVEL*", "EBROOT*", "EBVERSION*",
    "LD_LIBRARY_PATH", "LMOD_*", "LOADEDMODULES", "MANPATH", "MODULEPATH*", "PATH", "VIRTUAL_ENV*",
    // Credentials, of which not even a digest should be stored.
    "*ACCESS_KEY*", "*API_KEY", "*PASSWORD*", "*_SECRET", "AWS_SESSION_TOKEN", "KRB5CCNAME"};

// These are part of a stored format, as are the other conditions of was_exempt_variable, and must not change.
constexpr const char* kFormerlyExemptPatterns[] = {
    // The session.
    "__*", "COLORFGBG", "COLUMNS", "EDITOR", "GIT_ASKPASS", "GNOME_*", "HISTFILE", "ITERM_*", "JPY_*", "KITTY_*",
    "KONSOLE_*", "LC_TERMINAL*", "LESS*", "LINES", "MAIL", "PAGER", "TERM_*", "TMP", "WSL*", "*_SOCK", "*_SOCKET",
    // The allocation.
    "GPU_DEVICE_ORDINAL", "HYDRA_*", "I_MPI_*", "JOB_ID", "LSB_*", "LSF_*", "OMPI_*", "PBS_*", "PRTE_*", "SGE_*",
    "ZE_AFFINITY_MASK",
    // The installed programs.
    "BASH_FUNC_*module*", "BASH_FUNC_ml%%", "CLASSPATH", "CMAKE_*", "CPATH", "EBEXTSLIST*", "INFOPATH", "LIBRARY_PATH",
    "MAMBA_*", "MODULESHOME", "MODULES_*", "NVM_*", "PERL5LIB", "PIXI_*", "PKG_CONFIG_PATH", "PYENV_*", "PYTHONPATH",
    "R_LIBS*", "RBENV_*", "SPACK_*",
    // Credentials and proxies.
    "*SECRET*", "*TOKEN", "*_PROXY", "*_proxy"};

bool matches_any_pattern(const std::string& name, std::span<const char* const> patterns) {
  return std::ranges::any_of(patterns, [&](const char* pattern) { return fnmatch(pattern, name.c_str(), 0) == 0; });
}

}  // namespace

bool is_exempt_variable(const std::string& name) { return matches_any_pattern(name, kExemptPatterns); }

bool was_exempt_variable(const std::string& name, const std::map<std::string, std::string_view>& values) {
  const auto get_value = [&](const std::string& key) { return values.contains(key) ? values.at(key) : ""; };
  const std::string_view value = get_value(name);
  const std::string_view job_id = get_value("SLURM_JOB_ID");
  const bool is_installation =
      fmt::format(":{}:", get_value("PATH")).find(fmt::format(":{}/bin:", value)) != value.npos;
  const bool is_scratch = job_id.size() >= 4 && value.find(job_id) != value.npos;
  return matches_any_pattern(name, kFormerlyExemptPatterns) ||
         (value.starts_with('/') && (is_installation || is_scratch)) || (name == "WINDOW" && values.contains("STY")) ||
         (name == "ENVIRONMENT" && value == "BATCH");
}

}  // namespace handoff
