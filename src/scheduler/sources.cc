#include "scheduler/sources.h"

#include <tuple>

#include "scheduler/stragglers.h"
#include "scheduler/transfers.h"

namespace handoff {
namespace {

constexpr uint64_t kMinRelayBytes = 1 << 20;
// A hop of a chain delays the bytes about as long as it takes to send this many.
constexpr uint64_t kHopDelayBytes = 300 << 10;
constexpr uint32_t kMaxSentCopies = 4;
constexpr uint32_t kMaxSourceSwitches = 4;

// A chain delivers in one transfer time plus a delay per worker, and a binary tree in two transfer times.
uint32_t get_fanout(const State& state, uint64_t size_bytes) {
  const BroadcastShape shape = state.options.broadcast;
  if (size_bytes < kMinRelayBytes || shape == BroadcastShape::kNoRelay) return kNone;
  if (shape != BroadcastShape::kAutomatic) return shape == BroadcastShape::kChain ? 1 : 2;
  return size_bytes >= kHopDelayBytes * state.live_workers.size() ? 1 : 2;
}

// Whether bytes flow to `relay` from a complete replica, on a path that avoids `excluded`.
bool has_path_to_complete_replica(const State& state, Key key, WorkerIndex relay, WorkerIndex excluded) {
  while (relay != kNone && relay != kClientSource && relay != excluded) {
    const auto& downloads = state.get_worker(relay).transfers.downloads;
    const auto download = downloads.find(key);
    if (download == downloads.end()) return true;
    relay = download->second.source;
  }
  return false;
}

// Takes a slow relay out of the path: its children download from its source, and it moves to the end.
void bypass_relay(State& state, WorkerEntry& relay, Key key) {
  Download& download = relay.transfers.downloads.at(key);
  const WorkerIndex source = download.source;
  if (source == kNone || source == kClientSource) return;
  download.is_slow = true;
  for (const WorkerIndex child : list_children(state, state.get_job(key), get_index(key), relay.index)) {
    detach_download(state, state.get_worker(child), key);
    attach_download(state, state.get_worker(child), key, source);
  }
  reroute_download(state, relay, key);
}

void handle_slow_download(State& state, WorkerEntry& worker, Key key, Download& download) {
  WorkerEntry& source = state.get_worker(download.source);
  const auto source_download = source.transfers.downloads.find(key);
  const bool has_children = worker.replicas.at(key).upload_count > 0;
  ++download.switch_count;
  // Either end may be slow. The receiver is assumed first, and the source once a second receiver is slow too.
  if (source_download != source.transfers.downloads.end() && ++source_download->second.slow_child_count >= 2) {
    bypass_relay(state, source, key);
  } else if (state.get_job(key).objects[get_index(key)].present_count > 1) {
    download.is_slow = true;
    reroute_children(state, state.get_job(key), get_index(key), worker);
    reroute_download(state, worker, key);
  } else if (has_children && (source_download != source.transfers.downloads.end() ||
                              source.replicas.at(key).sent_count < kMaxSentCopies - 1)) {
    bypass_relay(state, worker, key);
  }
}

// A hot object reaches a worker before it has run any task, which is the time to learn that its link is slow: later,
// the outputs have to leave through that link. The source has received the same bytes, so its own link is faster.
void check_link(State& state, WorkerEntry& worker, Key key, const Download& download) {
  constexpr double kMinSeconds = 0.25;
  const Job& job = state.get_job(key);
  const WorkerEntry& source = state.get_worker(download.source);
  const Replica& replica = source.replicas.at(key);
  // A healthy child finishes right after its relay, before the relay's other uploads begin.
  const bool is_source_busy =
      download.depth == 0 && source.transfers.upload_weight > get_transfer_weight(replica) * replica.upload_count;
  const bool has_other_transfers = worker.transfers.active_download_count > 1 || is_source_busy;
  if (!job.is_hot(get_index(key)) || !replica.is_present || job.objects[get_index(key)].present_count < 2 ||
      has_other_transfers || worker.runnable_slots > 0) {
    return;
  }
  const double seconds = to_seconds(state.now - download.offered_at);
  const double expected_seconds = static_cast<double>(replica.size_bytes - download.offered_offset) *
                                  replica.upload_count / state.link_bytes_per_second;
  if (seconds < std::max(kMinSeconds, kStragglerFactor * expected_seconds)) return;
  // A slow relay delays other downloads too.
  if (count_stragglers(state) > 0) return;
  worker.transfers.bytes_per_second = state.link_bytes_per_second * expected_seconds / seconds;
  mark_straggler(state, worker, 3 * state.options.lease_us,
                 fmt::format("a download takes over {:.0f} times as long as expected", kStragglerFactor));
}

}  // namespace

SourceChoice choose_source(const State& state, const WorkerEntry& destination, Key key) {
  // Among many holders, the best of this many idle ones is good enough.
  constexpr int kMaxIdleCandidates = 4;
  const Job& job = state.get_job(key);
  const auto& holders = job.objects[get_index(key)].holders;
  const Download& download = destination.transfers.downloads.at(key);
  const uint32_t fanout = get_fanout(state, job.get_size(get_index(key)));
  SourceChoice choice;
  std::tuple<bool, bool, bool, bool, uint32_t, uint64_t> best_cost;
  int idle_count = 0;
  for (size_t step = 0; step < holders.size() && idle_count < kMaxIdleCandidates; ++step) {
    const WorkerEntry& holder = state.get_worker(holders[(step + destination.index) % holders.size()]);
    if (&holder == &destination || !holder.can_serve()) continue;
    const Replica& replica = holder.replicas.at(key);
    const Download* relay = replica.is_present ? nullptr : &holder.transfers.downloads.at(key);
    if (relay != nullptr && (fanout == kNone || relay->source == kNone)) continue;
    const bool is_deprioritized =
        holder.index == download.avoided_source || !state.is_responsive(holder) || state.is_straggler(holder);
    const bool is_saturated = replica.upload_count >= fanout;
    const std::tuple cost = {is_deprioritized,
                             is_saturated,
                             relay != nullptr && relay->is_slow,
                             fanout != kNone && replica.sent_count >= kMaxSentCopies,
                             relay != nullptr ? relay->depth + 1 : 0,
                             holder.transfers.upload_weight};
    if (relay == nullptr && !is_deprioritized && holder.transfers.upload_weight == 0 && !std::get<3>(cost))
      ++idle_count;
    if (choice.source != kNone && cost >= best_cost) continue;
    if (relay != nullptr && !has_path_to_complete_replica(state, key, holder.index, destination.index)) continue;
    choice = {holder.index, is_saturated};
    best_cost = cost;
  }
  // A download that lost its source goes on at once, because its children wait for it.
  if (download.fetch_id != 0 && !download.is_slow) choice.is_saturated = false;
  return choice;
}

void handle_fetch_progress(State& state, WorkerEntry& worker, const pb::FetchProgress& message) {
  constexpr TimeUs kSampleUs = 350 * kMillisecond;
  constexpr double kSlowShare = 0.35;
  constexpr double kMinRemainingSamples = 8;
  Download* download = find_download(worker, message.id(), message.fetch_id());
  if (download == nullptr || download->source == kNone) return;
  const Key key = make_key(message.id().job(), message.id().object());
  const bool has_advanced =
      std::exchange(download->received_bytes, message.received_bytes()) < message.received_bytes();
  if (download->source == kClientSource) {
    if (has_advanced) state.get_job(key).uploads.last_progress_at = state.now;
    return;
  }
  check_link(state, worker, key, *download);
  if (download->sampled_at != 0 && state.now - download->sampled_at < kSampleUs) return;
  const TimeUs sampled_at = std::exchange(download->sampled_at, state.now);
  const uint64_t sampled_bytes = std::exchange(download->sampled_bytes, download->received_bytes);
  if (sampled_at == 0 || download->switch_count >= kMaxSourceSwitches || download->is_slow) return;

  // The download is slow if the source had bytes to send and the share of the link went unused.
  const WorkerEntry& source = state.get_worker(download->source);
  const auto relay = source.transfers.downloads.find(key);
  const uint64_t offered_bytes =
      relay == source.transfers.downloads.end() ? source.replicas.at(key).size_bytes : relay->second.received_bytes;
  const double sharer_count = std::max(worker.transfers.active_download_count, source.replicas.at(key).upload_count);
  const double expected_bytes = state.link_bytes_per_second * to_seconds(state.now - sampled_at) / sharer_count;
  const auto received_bytes = static_cast<double>(download->received_bytes);
  const double progress_bytes = received_bytes - static_cast<double>(sampled_bytes);
  // A complete source always has bytes to send, so it only matters that the rest would take long at this rate.
  const double min_backlog_bytes = relay == source.transfers.downloads.end()
                                       ? std::min(expected_bytes, kMinRemainingSamples * progress_bytes)
                                       : expected_bytes;
  const bool has_backlog = static_cast<double>(offered_bytes) > received_bytes + min_backlog_bytes;
  if (has_backlog && progress_bytes < kSlowShare * expected_bytes) handle_slow_download(state, worker, key, *download);
}

}  // namespace handoff
