#include <future>

#include "cli/commands.h"
#include "cli/printer.h"
#include "cli/process.h"
#include "pool/pool_main.h"
#include "pool/slurm_options.h"

namespace handoff {

CommandResult run_pool_command(const CommonArguments& common, PoolOptions options) {
  const bool is_slurm = options.backend == PoolOptions::Backend::kSlurm;
  if (const absl::Status status = is_slurm ? check_sbatch_options(options.arguments) : absl::OkStatus(); !status.ok()) {
    print_notice(get_message(status));
    return kExitInvalid;
  }
  if (!is_slurm && options.arguments.empty()) {
    print_notice("the command that runs one worker is missing; put it after --");
    return kExitInvalid;
  }
  HANDOFF_ASSIGN_OR_RETURN(options.access_path, get_access_path(common));
  std::stop_source stop;
  std::promise<int> exit_code;
  const InterruptHandler interrupt_handler([&](int) {
    stop.request_stop();
    return exit_code.get_future().get();
  });
  const absl::Status status = run_pool(options, stop.get_token());
  if (!status.ok()) print_notice(get_message(status));
  const int code = status.ok() ? kExitSuccess : kExitFailure;
  exit_code.set_value(code);
  return code;
}

}  // namespace handoff
