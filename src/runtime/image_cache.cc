#include "runtime/image_cache.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file.h"
#include "base/log.h"
#include "base/random.h"
#include "base/units.h"
#include "runtime/image_builder.h"
#include "storage/container_image.h"

namespace handoff::worker {
namespace {

constexpr std::string_view kNamePrefix = "handoff-image-";
// An image stays between two attempts even if space is short, or each of them would build it again.
constexpr TimeUs kIdleDelayUs = 10 * kSecond;
constexpr TimeUs kFailureMemoryUs = 60 * kSecond;
constexpr TimeUs kMaxIdleUs = kSecond * 24 * 3600;
constexpr TimeUs kBuildTimeoutUs = kSecond * 2 * 3600;

}  // namespace

ImageCache::ImageCache(EventLoop& loop, ProcessLauncher& launcher, FreeSpace& free_space,
                       const std::filesystem::path& worker_directory)
    : loop_(loop), launcher_(launcher), free_space_(free_space), directory_(worker_directory / "images") {
  for (const std::string& name : list_directory(directory_).value_or(std::vector<std::string>())) {
    if (name.starts_with(kNamePrefix))
      loop_.retry_until_success([path = directory_ + "/" + name] { return remove_recursively(path); });
  }
}

void ImageCache::acquire_image(SandboxId sandbox, JobId job, const pb::VersionedSource& image, Callback on_done) {
  const std::string key = is_registry_image(image.location()) ? image.version() : describe_image(image);
  held_keys_[sandbox] = key;
  Entry& entry = entries_[key];
  entry.holders[sandbox] = std::move(on_done);
  if (entry.is_building) return;
  if (entry.size_bytes.ok() && entry.image->is_damaged()) {
    log_warning("files of container {} have been deleted from {}", image.location(), entry.image->get_path());
    remove_directory(entry);
  }
  if (entry.size_bytes.ok() || (entry.failed_job == job && get_time_us() < entry.failed_until_us))
    return notify_holders(entry);
  start_build(key, job, image);
}

void ImageCache::start_build(const std::string& key, JobId job, const pb::VersionedSource& image) {
  Entry& entry = entries_.at(key);
  // The name is new, because an earlier directory of this image may still be being deleted.
  entry.image =
      std::make_shared<UnpackedImage>(fmt::format("{}/{}{}", directory_, kNamePrefix, generate_random_hex(8)));
  entry.is_building = true;
  entry.build_deadline_us = get_time_us() + kBuildTimeoutUs;
  const auto size_bytes = std::make_shared<absl::StatusOr<uint64_t>>(absl::CancelledError());
  entry.build = threads_.start_operation(
      [this, image, size_bytes, unpacked = entry.image] {
        const std::string& path = unpacked->get_path();
        log_info("unpacking container {}", describe_image(image));
        const TimeUs started_at_us = get_time_us();
        *size_bytes = build_image_directory(launcher_, free_space_, image, path + ".partial", path);
        if (const absl::Status status = size_bytes->ok() ? unpacked->read_directories() : absl::OkStatus();
            !status.ok()) {
          *size_bytes = status;
          remove_recursively(path).IgnoreError();
        }
        if (size_bytes->ok()) {
          log_info("container {} has {} and took {}", image.location(), format_size(**size_bytes),
                   format_duration(get_time_us() - started_at_us));
        }
        return absl::OkStatus();
      },
      [this, key, job, size_bytes](const absl::Status&) {
        asio::post(loop_.io_context, [=, this] { finish_build(key, job, *size_bytes); });
      });
}

void ImageCache::finish_build(const std::string& key, JobId job, const absl::StatusOr<uint64_t>& size_bytes) {
  Entry& entry = entries_.at(key);
  entry.is_building = false;
  entry.size_bytes = size_bytes;
  if (!size_bytes.ok() && get_time_us() >= entry.build_deadline_us) {
    entry.size_bytes = absl::DeadlineExceededError("it was not unpacked within " + format_duration(kBuildTimeoutUs));
  }
  const absl::Status& status = entry.size_bytes.status();
  entry.failed_job = status.ok() || absl::IsCancelled(status) || get_errno(status) != 0 ? 0 : job;
  entry.failed_until_us = get_time_us() + kFailureMemoryUs;
  total_bytes_ += entry.size_bytes.value_or(0);
  notify_holders(entry);
}

void ImageCache::remove_directory(Entry& entry) {
  total_bytes_ -= entry.size_bytes.value_or(0);
  entry.size_bytes = absl::CancelledError();
  loop_.retry_until_success([path = entry.image->get_path()] { return remove_recursively(path); });
}

void ImageCache::notify_holders(Entry& entry) {
  absl::StatusOr<std::shared_ptr<UnpackedImage>> image = entry.image;
  if (!entry.size_bytes.ok()) image = entry.size_bytes.status();
  for (auto& [sandbox, on_done] : entry.holders) {
    if (on_done) std::exchange(on_done, nullptr)(image);
  }
}

void ImageCache::cancel_request(SandboxId sandbox) {
  const auto key = held_keys_.find(sandbox);
  if (key == held_keys_.end()) return;
  Callback& on_done = entries_.at(key->second).holders.at(sandbox);
  if (on_done) std::exchange(on_done, nullptr)(absl::CancelledError());
}

void ImageCache::release_image(SandboxId sandbox) {
  const auto key = held_keys_.extract(sandbox);
  if (!key) return;
  Entry& entry = entries_.at(key.mapped());
  entry.holders.erase(sandbox);
  entry.released_at_us = get_time_us();
}

void ImageCache::remove_surplus_images(uint64_t free_bytes) {
  if (entries_.empty()) return;
  const TimeUs now_us = get_time_us();
  std::vector<std::pair<TimeUs, std::string>> idle_keys;
  for (auto& [key, entry] : entries_) {
    const bool is_idle = entry.holders.empty() && now_us - entry.released_at_us >= kIdleDelayUs;
    if (entry.is_building && (is_idle || now_us >= entry.build_deadline_us)) entry.build.request_stop();
    if (!entry.is_building && is_idle) idle_keys.emplace_back(entry.released_at_us, key);
  }
  std::ranges::sort(idle_keys);
  uint64_t idle_bytes = 0;
  for (const auto& [released_at_us, key] : idle_keys) {
    Entry& entry = entries_.at(key);
    if (entry.size_bytes.ok() && total_bytes_ <= free_bytes && now_us - released_at_us < kMaxIdleUs) {
      idle_bytes += *entry.size_bytes;
      continue;
    }
    remove_directory(entry);
    entries_.erase(key);
  }
  idle_bytes_ = idle_bytes;
}

}  // namespace handoff::worker
