// `handoff storage`, which gives scripts the endpoints and the credentials that jobs use.
#include <fmt/format.h>
#include <unistd.h>

#include "base/file.h"
#include "cli/commands.h"
#include "cli/printer.h"
#include "storage/storage.h"

namespace handoff {

CommandResult run_storage_command(StorageOperation operation, const std::string& url) {
  HANDOFF_ASSIGN_OR_RETURN(StorageConfig config, load_storage_config(""));
  const std::shared_ptr<Storage> storage = make_storage(std::move(config));
  switch (operation) {
    case StorageOperation::kRead: {
      const auto print_bytes = [](std::string_view bytes) { return write_all(STDOUT_FILENO, bytes); };
      HANDOFF_RETURN_IF_ERROR(storage->download_object(url, {}, print_bytes).status());
      break;
    }
    case StorageOperation::kSize: {
      const absl::StatusOr<ObjectInfo> info = storage->stat_object(url);
      // By this prefix, handoff-wdl tells an outage from a missing object.
      if (absl::IsUnavailable(info.status()))
        return absl::UnavailableError(fmt::format("storage unavailable: {}", get_message(info.status())));
      HANDOFF_RETURN_IF_ERROR(info.status());
      print_output(fmt::format("{}\n", info->size_bytes));
      break;
    }
  }
  return kExitSuccess;
}

}  // namespace handoff
