// Tells a process that will open a file later from a daemon, by whether its program names the file. See
// journal/background-processes.md.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <string_view>

namespace handoff::worker {

using TextMatcher = std::function<bool(std::string_view)>;
// Maps a path as a process of the task would use it to one that the caller can open.
using PathResolver = std::function<std::string(const std::string&)>;

// Whether the text may refer to out/OUTPUT_NAME: by that path, a prefix of it, the directory, or HANDOFF_OUTPUTS. The
// arguments of `tail`, which only reads and may never exit, do not count.
bool names_output(std::string_view text, std::string_view output_name);

// Whether `matches` accepts the text, or a small text file that it names directly or through other such files.
bool search_text_and_scripts(std::string_view text, const PathResolver& resolve_path, const TextMatcher& matches);

// Searches what the process may still execute: its arguments, the scripts that they name or that it has open, the
// variables that those use, and its working directory. Of a subshell's script, only its background commands count.
bool search_program(pid_t process, const TextMatcher& matches);

}  // namespace handoff::worker
