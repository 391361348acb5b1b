// Measures the data port and the control connection over loopback, within one process.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <latch>
#include <thread>

#include "base/check.h"
#include "base/file.h"
#include "base/random.h"
#include "net/listener.h"
#include "transfer/data_port.h"

namespace handoff {
namespace {

struct ChainOptions {
  std::filesystem::path directory;
  size_t hop_count = 1;
  size_t thread_count = 1;
  uint32_t object_count = 100;
  uint64_t size_bytes = 6'000'000;
  bool allow_plaintext = false;
};

template <typename Value>
Value get_or_abort(absl::StatusOr<Value> result) {
  HANDOFF_CHECK(result.ok(), "{}", result.status().ToString());
  return *std::move(result);
}

ObjectContent write_source(const std::filesystem::path& path, uint64_t size_bytes) {
  std::ofstream file(path);
  const std::string block = generate_random_hex(1 << 19);
  for (uint64_t offset = 0; offset < size_bytes; offset += block.size()) {
    file.write(block.data(), std::min<uint64_t>(block.size(), size_bytes - offset));
  }
  file.close();
  return {size_bytes, get_or_abort(hash_file(path)).checksum};
}

// Copies objects along a chain of ports, all at once. Every copy is verified by its checksum.
void measure_chain(const ChainOptions& options) {
  const TlsContext tls("secret");
  const std::filesystem::path directory = options.directory / ("transfer-bench-" + generate_random_hex(4));
  std::filesystem::create_directories(directory);
  const ObjectContent content = write_source(directory / "source", options.size_bytes);
  std::latch remaining_copies(options.hop_count * options.object_count);
  std::vector<std::unique_ptr<DataPort>> ports(options.hop_count + 1);
  for (size_t index = 0; index < ports.size(); ++index) {
    DataPortCallbacks callbacks;
    callbacks.on_download_finished = [&](const ObjectId&, uint64_t) { remaining_copies.count_down(); };
    callbacks.on_download_failed = [](const pb::FetchFailed& failure) {
      HANDOFF_CHECK(false, "{}", failure.DebugString());
    };
    ports[index] = get_or_abort(DataPort::start(tls,
                                                {.listen_address = {"127.0.0.1", 0},
                                                 .network_thread_count = options.thread_count,
                                                 .allow_plaintext = options.allow_plaintext},
                                                callbacks));
    ports[index]->set_serving_deadline(INT64_MAX);
  }
  const TimeUs start_us = get_time_us();
  const TimeUs start_cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID);
  for (uint32_t object = 0; object < options.object_count; ++object) {
    ports[0]->add_replica({1, object, 1}, content, directory / "source");
    for (size_t index = 1; index < ports.size(); ++index) {
      ports[index]->start_download({.id = {1, object, 1},
                                    .content = content,
                                    .source_address = format_address(ports[index - 1]->get_address()),
                                    .path = directory / fmt::format("{}/{}", index, object)});
    }
  }
  remaining_copies.wait();
  const double elapsed_us = get_time_us() - start_us;
  const double cpu_us = read_clock_us(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_us;
  const double hop_bytes = static_cast<double>(options.size_bytes) * options.object_count;
  rusage usage;
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:.3f} s, {:.0f} MB/s, {:.3f} CPU s per GB and hop (both ends), peak RSS {} MiB\n", elapsed_us / kSecond,
             hop_bytes / elapsed_us, 1000 * cpu_us / (hop_bytes * options.hop_count), usage.ru_maxrss / 1024);
  ports.clear();
  std::filesystem::remove_all(directory);
}

// Each connection keeps one 200-byte frame in flight. Reports the CPU time of the listening thread.
void measure_frames(int connection_count, int64_t frame_count) {
  const TlsContext tls("secret");
  asio::io_context server_context(1), client_context(1);
  std::vector<std::shared_ptr<Connection>> accepted, clients(connection_count);
  const auto listener = get_or_abort(Listener::listen(server_context, tls, {"127.0.0.1", 0}, [&](auto connection) {
    connection->set_callbacks(
        {.on_frame = [peer = connection.get()](std::string_view frame) { peer->send_frame(frame); }});
    accepted.push_back(connection);
  }));
  std::jthread server_thread([&] { server_context.run(); });
  clockid_t server_clock;
  pthread_getcpuclockid(server_thread.native_handle(), &server_clock);
  int64_t reply_count = 0;
  for (std::shared_ptr<Connection>& client : clients) {
    client = Connection::connect(
        client_context, tls, listener->get_address(), PeerRole::kWorker,
        {.on_frame =
             [&](std::string_view frame) {
               if (++reply_count > connection_count) client->send_frame(frame);
             },
         .on_closed = [](const absl::Status& cause) { HANDOFF_CHECK(false, "{}", cause.ToString()); }});
    client->send_frame("first");
    client_context.poll();
  }
  while (reply_count < connection_count) client_context.run_one();
  const double handshake_cpu_us = read_clock_us(server_clock);
  for (const auto& client : clients) client->send_frame(std::string(200, 'x'));
  while (reply_count < connection_count + frame_count) client_context.run_one();
  fmt::print("{:.0f} us per handshake, {:.2f} us per frame received and answered\n",
             handshake_cpu_us / connection_count, (read_clock_us(server_clock) - handshake_cpu_us) / frame_count);
  server_context.stop();
}

}  // namespace
}  // namespace handoff

int main(int argc, char** argv) {
  handoff::raise_descriptor_limit();
  CLI::App app("Measures the data port and the control connection over loopback");
  app.require_subcommand(1);
  handoff::ChainOptions options;
  CLI::App* const chain = app.add_subcommand("chain", "Copies objects along a chain of data ports");
  chain->add_option("--directory", options.directory)->required();
  chain->add_option("--hops", options.hop_count);
  chain->add_option("--threads", options.thread_count, "Network threads per port");
  chain->add_option("--objects", options.object_count);
  chain->add_option("--bytes", options.size_bytes);
  chain->add_flag("--plaintext", options.allow_plaintext);
  chain->callback([&] { handoff::measure_chain(options); });
  int connection_count = 4000;
  int64_t frame_count = 400'000;
  CLI::App* const frames = app.add_subcommand("frames", "Echoes small frames on many connections");
  frames->add_option("--connections", connection_count);
  frames->add_option("--frames", frame_count);
  frames->callback([&] { handoff::measure_frames(connection_count, frame_count); });
  CLI11_PARSE(app, argc, argv);
}
