#include "group/copy_writer.h"

namespace handoff {

CopyWriter::CopyWriter(std::unique_ptr<JournalCopy> copy, TimeUs fsync_delay_us, std::function<void()> on_step,
                       ProgressCallback on_progress)
    : copy_(std::move(copy)),
      fsync_delay_us_(fsync_delay_us),
      on_step_(std::move(on_step)),
      on_progress_(std::move(on_progress)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void CopyWriter::queue_command(CopyCommand command) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(command));
  }
  queue_changed_.notify_one();
}

void CopyWriter::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "journal");
  while (true) {
    std::unique_lock lock(mutex_);
    if (!queue_changed_.wait(lock, stop, [this] { return !queue_.empty(); })) return;
    std::vector<CopyCommand> commands = std::exchange(queue_, {});
    lock.unlock();
    const size_t command_count = commands.size();
    const uint64_t earlier_position = copy_->get_state().version.position();
    if (const absl::Status status = copy_->apply_commands(std::move(commands), on_step_); !status.ok()) {
      return on_progress_(add_context(status, "cannot write the journal"), command_count);
    }
    if (copy_->get_state().version.position() != earlier_position) {
      std::this_thread::sleep_for(std::chrono::microseconds(fsync_delay_us_));
    }
    CopyState state = copy_->get_state();
    state.space = copy_->measure_space();
    on_progress_(std::move(state), command_count);
  }
}

}  // namespace handoff
