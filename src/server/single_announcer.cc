#include "server/single_announcer.h"

#include "protocol/ids.h"

namespace handoff {
namespace {

constexpr uint64_t kSingleSchedulerTerm = 1;  // Below every term of a group.
constexpr TimeUs kPublishIntervalUs = 250 * kMillisecond;

}  // namespace

SingleAnnouncer::SingleAnnouncer(asio::io_context& io_context, const JournalBackend& journal)
    : journal_(journal), timer_(io_context, kPublishIntervalUs, [this] { publish_status(); }) {
  publish_status();
}

void SingleAnnouncer::add_connection(std::shared_ptr<Connection> connection) {
  Connection* const key = connection.get();
  connection->set_callbacks({.on_frame = std::bind_front(&SingleAnnouncer::handle_request, this, key),
                             .on_closed = [this, key](const absl::Status&) { new_connections_.erase(key); }});
  new_connections_[key] = std::move(connection);
}

void SingleAnnouncer::handle_request(Connection* key, std::string_view frame) {
  std::shared_ptr<Connection> connection = std::move(new_connections_.extract(key).mapped());
  pb::MemberRequest request;
  if (request.ParseFromArray(frame.data(), static_cast<int>(frame.size())) && request.watch()) {
    publisher_.add_watcher(std::move(connection), /*watches_progress=*/false);
  }
}

void SingleAnnouncer::publish_status() {
  pb::MemberStatus status;
  status.set_protocol_version(kProtocolVersion);
  status.set_term(kSingleSchedulerTerm);
  status.mutable_journal()->set_position(journal_.get_progress().durable_position);
  publisher_.publish_status(status);
}

}  // namespace handoff
