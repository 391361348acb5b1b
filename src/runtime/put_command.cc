// `handoff put`. It copies the bytes itself, so it is frozen and killed with its task, and a put that is interrupted
// leaves nothing behind but a file in the sandbox.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <cstdlib>

#include "base/archive.h"
#include "base/checksum.h"
#include "base/file.h"
#include "base/file_time.h"
#include "base/random.h"
#include "runtime/put_socket.h"
#include "runtime/worker_main.h"
#include "store/writeback.h"

namespace handoff::worker {
namespace {

absl::Status stage_bytes(const std::string& file, bool is_directory, const std::filesystem::path& staged_path) {
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor target, open_file(staged_path, O_WRONLY | O_CREAT | O_EXCL));
  if (is_directory) return pack_directory(file, target.get());
  if (file == "-") return copy_and_hash_file(STDIN_FILENO, target.get()).status();
  HANDOFF_ASSIGN_OR_RETURN(const FileDescriptor source, open_file(file, O_RDONLY));
  HANDOFF_RETURN_IF_ERROR(copy_and_hash_file(source.get(), target.get()).status());
  if (struct stat status; ::fstat(source.get(), &status) == 0 && S_ISREG(status.st_mode)) {
    set_modification_time(target.get(), get_modification_time(status));
  }
  return absl::OkStatus();
}

absl::Status put_output(const std::string& name, const std::string& file) {
  const char* socket_path = std::getenv(kPutSocketVariable);
  const char* directory = std::getenv(kPutDirectoryVariable);
  const char* token_text = std::getenv(kPutTokenVariable);
  uint64_t token = 0;
  if (socket_path == nullptr || directory == nullptr || token_text == nullptr ||
      !absl::SimpleAtoi(token_text, &token)) {
    return absl::FailedPreconditionError(fmt::format("it works only inside a task, which has {}, {} and {} set",
                                                     kPutSocketVariable, kPutDirectoryVariable, kPutTokenVariable));
  }
  std::error_code error;
  pb::PutRequest request;
  request.set_token(token);
  request.set_output_name(name);
  // A pipe such as /dev/fd/63 has no canonical path.
  const std::filesystem::path source_path = file == "-" ? "" : std::filesystem::canonical(file, error);
  request.set_announced_source(source_path.empty() ? "-" : source_path.native());
  HANDOFF_RETURN_IF_ERROR(send_put_request(socket_path, request));
  request.clear_announced_source();
  request.set_staged_name("put-" + generate_random_hex(8));
  request.set_is_directory(file != "-" && std::filesystem::is_directory(file, error));
  const std::filesystem::path staged_path = std::filesystem::path(directory) / request.staged_name();
  const absl::Cleanup remove_staged_file = [&] { ::unlink(staged_path.c_str()); };
  HANDOFF_RETURN_IF_ERROR(stage_bytes(file, request.is_directory(), staged_path));
  if (file != "-") request.set_source_error(std::string(get_message(take_writeback_errors(file))));
  return send_put_request(socket_path, request);
}

}  // namespace
}  // namespace handoff::worker

namespace handoff {

int run_put(const std::string& name, const std::string& file) {
  const absl::Status status = worker::put_output(name, file);
  if (status.ok()) return 0;
  fmt::print(stderr, "handoff put {}: {}\n", name, get_message(status));
  return 1;
}

}  // namespace handoff
