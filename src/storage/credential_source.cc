#include "storage/credential_source.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <rapidjson/document.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "base/cancellation.h"
#include "base/file_descriptor.h"
#include "base/timeout.h"

namespace handoff {
namespace {

constexpr TimeUs kCommandTimeoutUs = 60 * kSecond;
constexpr size_t kMaxOutputBytes = 1 << 20;
// Covers the skew between this machine's clock and the server's.
constexpr absl::Duration kRefreshMargin = absl::Minutes(5);
// Keeps concurrent requests from running a failing command once each.
constexpr absl::Duration kFailureBackoff = absl::Seconds(1);

struct ExpiringCredentials {
  S3Credentials credentials;
  absl::Time expiration_time = absl::InfiniteFuture();
};

// The command inherits stderr, so its own error messages reach the log or the terminal.
absl::StatusOr<pid_t> start_command(std::vector<std::string> arguments, int output_descriptor) {
  std::vector<char*> pointers;
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigaddset(&signals, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETPGROUP);
  pid_t process_id = 0;
  const int error = ::posix_spawnp(&process_id, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) return make_errno_status(error, "cannot start " + arguments[0]);
  return process_id;
}

absl::StatusOr<std::string> run_command(const std::vector<std::string>& arguments) {
  int descriptors[2];
  if (::pipe2(descriptors, O_CLOEXEC) != 0) return make_errno_status(errno, "pipe");
  FileDescriptor read_end(descriptors[0]);
  HANDOFF_ASSIGN_OR_RETURN(const pid_t process_id, start_command(arguments, FileDescriptor(descriptors[1]).get()));
  std::string output;
  int wait_status = 0;
  for (SlicedTimeout timeout(kCommandTimeoutUs);
       !timeout.has_expired() && CancellationScope::check_token().ok() && output.size() <= kMaxOutputBytes;) {
    // A worker reaps its unknown children, so the exit code may be lost. The output then decides.
    if (!read_end.is_open() && ::waitpid(process_id, &wait_status, WNOHANG) != 0) {
      if (wait_status == 0) return output;
      return absl::UnknownError(WIFEXITED(wait_status)
                                    ? fmt::format("it has failed with exit_code={}", WEXITSTATUS(wait_status))
                                    : fmt::format("it was killed by signal={}", WTERMSIG(wait_status)));
    }
    if (pollfd entry{read_end.get(), POLLIN}; ::poll(&entry, 1, 10) <= 0) continue;
    char buffer[4096];
    const ssize_t count = TEMP_FAILURE_RETRY(::read(read_end.get(), buffer, sizeof(buffer)));
    if (count > 0) output.append(buffer, count);
    if (count <= 0) read_end.reset();
  }
  ::kill(-process_id, SIGKILL);
  ::waitpid(process_id, nullptr, 0);
  HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  return absl::UnknownError(
      fmt::format("it has exceeded {} s or {} bytes of output", to_seconds(kCommandTimeoutUs), kMaxOutputBytes));
}

// No error quotes the output, which has secrets.
absl::StatusOr<ExpiringCredentials> obtain_credentials(const std::vector<std::string>& command) {
  HANDOFF_ASSIGN_OR_RETURN(const std::string output, run_command(command));
  rapidjson::Document document;
  document.Parse<rapidjson::kParseIterativeFlag>(output.c_str());
  const auto get_string = [&](const char* name) -> std::string {
    return document.IsObject() && document.HasMember(name) && document[name].IsString() ? document[name].GetString()
                                                                                        : "";
  };
  ExpiringCredentials result{{get_string("AccessKeyId"), get_string("SecretAccessKey"), get_string("SessionToken")}};
  if (result.credentials.access_key_id.empty() || result.credentials.secret_access_key.empty())
    return absl::UnknownError("it has not printed a JSON object with AccessKeyId and SecretAccessKey");
  const std::string expiration = get_string("Expiration");
  if (!expiration.empty() && !absl::ParseTime(absl::RFC3339_full, expiration, &result.expiration_time, nullptr))
    return absl::UnknownError("its Expiration is not a time such as 2030-01-01T00:00:00Z");
  if (result.expiration_time <= absl::Now())
    return absl::UnknownError(fmt::format("its credentials have expired at {}", expiration));
  return result;
}

}  // namespace

absl::StatusOr<S3Credentials> CredentialSource::get_credentials() {
  if (config_.credentials_command.empty()) return config_.credentials;
  std::unique_lock lock(mutex_);
  if (is_refreshing_ && absl::Now() < expiration_time_) return credentials_;
  has_refreshed_.wait(lock, CancellationScope::get_token(), [&] { return !is_refreshing_; });
  HANDOFF_RETURN_IF_ERROR(CancellationScope::check_token());
  if (absl::Now() < refresh_time_) return credentials_;
  is_refreshing_ = true;
  lock.unlock();
  const absl::StatusOr<ExpiringCredentials> result = obtain_credentials(config_.credentials_command);
  lock.lock();
  is_refreshing_ = false;
  has_refreshed_.notify_all();
  if (absl::IsCancelled(result.status())) return result.status();
  const absl::Time now = absl::Now();
  if (result.ok()) {
    credentials_ = result->credentials;
    expiration_time_ = result->expiration_time;
    refresh_time_ = expiration_time_ - std::min(kRefreshMargin, (expiration_time_ - now) / 2);
    return credentials_;
  }
  refresh_time_ = now + kFailureBackoff;
  if (now >= expiration_time_)
    credentials_ = absl::PermissionDeniedError(fmt::format("credentials_command: {}", get_message(result.status())));
  return credentials_;
}

bool CredentialSource::invalidate_credentials(const S3Credentials& rejected_credentials) {
  const std::lock_guard lock(mutex_);
  if (credentials_.ok() && *credentials_ == rejected_credentials)
    expiration_time_ = refresh_time_ = absl::InfinitePast();
  return !config_.credentials_command.empty();
}

}  // namespace handoff
