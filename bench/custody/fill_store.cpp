// Fills a pole's data directory as if it had custody of many clips. startup.py runs it.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "control/key_files.hpp"
#include "custody/ledger.hpp"
#include "daemon/config_file.hpp"
#include "daemon/daemon.hpp"
#include "runtime/failure.hpp"

namespace ridgecast {
namespace {

struct ClipShape {
  SegmentNumber segment_count = 4;
  /// With 1, each segment takes 0.8 MB on the disk. The size of the index does not depend on it.
  unsigned size_divisor = 1;
};

class StoreFiller {
 public:
  StoreFiller(const DaemonConfig& config, Identity publisher, ClipShape shape)
      : daemon_(loop_, config), publisher_(std::move(publisher)), shape_(shape) {}

  void add_clip(unsigned number) {
    bool is_durable = false;
    loop_.call_node([&] {
      const StreamPtr stream = publish_clip_record(number);
      for (SegmentNumber segment = 0; segment < shape_.segment_count; ++segment) {
        add_segment(*stream, segment);
      }
      ledger_.commit_changes([&](const Result<>& result) {
        get_or_throw(result);
        is_durable = true;
      });
    });
    while (!is_durable) loop_.get_io_context().run_one();
  }

 private:
  StreamPtr publish_clip_record(unsigned number) {
    ndn::Name name = publisher_.certificate->prefix;
    StreamPtr stream = get_or_throw(sign_stream({.name = name.append_text(std::to_string(number)),
                                                 .version = 1,
                                                 .title = fmt::format("Replay number {}", number),
                                                 .origin = publisher_.get_id(),
                                                 .layer_kbps = {300, 450, 750, 1500},
                                                 .segment_count = shape_.segment_count},
                                                publisher_));
    get_or_throw(context_.directory.publish_record(stream->packet, stream->publisher->packet));
    return stream;
  }

  void add_segment(const Stream& stream, SegmentNumber number) {
    std::vector<Bytes> payloads;
    payloads.reserve(kMaxLayerCount);
    for (const std::uint32_t kbps : stream.layer_kbps) {
      payloads.emplace_back(kbps * (kSegmentDuration / 1ms) / 8 / shape_.size_divisor);
    }
    const SegmentKey key{stream.id, number};
    ledger_.add_obligation(key, key) = {
        key, kMaxLayerCount, {{NodeId{1}, 0, kMaxLayerCount}, {NodeId{2}, 0, kMaxLayerCount}}};
    get_or_throw(
        store_.store_segment(get_or_throw(package_segment(stream, number, payloads, publisher_)),
                             [](const Result<unsigned>& result) { get_or_throw(result); }));
  }

  EventLoop loop_;
  Daemon daemon_;
  Identity publisher_;
  ClipShape shape_;
  Node& node_ = daemon_.get_node();
  SegmentStore store_{node_.get_environment(), node_.get_config().custody_bytes};
  CustodyContext context_{node_.get_environment(),      *node_.get_config().identity,
                          node_.get_trust_store(),      node_.get_router(),
                          node_.get_router(),           node_.get_router(),
                          node_.get_router(),           node_.get_directory(),
                          node_.get_transport(),        store_,
                          node_.get_inventory_service()};
  custody::Ledger ledger_{context_, custody::kCustodianLedgerPrefix};
};

}  // namespace
}  // namespace ridgecast

int main(int argument_count, char** arguments) {
  std::string config_path;
  std::string key_path;
  unsigned clip_count = 0;
  ridgecast::ClipShape shape;
  CLI::App app("Fill a pole's store with the clips <publisher's prefix>/0, /1, ...");
  app.add_option("CONFIG", config_path, "The pole's ridgecastd.toml")->required();
  app.add_option("KEY", key_path, "The publisher's key")->required();
  app.add_option("COUNT", clip_count, "Number of clips")->required();
  app.add_option("--segments", shape.segment_count, "Number of segments in each clip");
  app.add_option("--size-divisor", shape.size_divisor, "Divides the size of each layer")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  ridgecast::StoreFiller filler(ridgecast::load_config(config_path),
                                ridgecast::load_identity(key_path), shape);
  for (unsigned number = 0; number < clip_count; ++number) {
    filler.add_clip(number);
    if (number % 500 == 0) fmt::print(stderr, "stored {} of {} clips\n", number, clip_count);
  }
}
