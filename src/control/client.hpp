#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "content/segment_transport.hpp"
#include "custody/inventory.hpp"
#include "directory/directory.hpp"
#include "producer/producer.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::control {

struct Message;

/// The verified payloads of one segment's lowest layers, base first.
using LayerPayloads = std::vector<Bytes>;

/// The client side of a viewing session; see SessionObserver.
struct SessionHandlers {
  std::function<void(const StreamPtr&)> on_stream_resolved;
  /// Returns false to end the session.
  std::function<bool(SegmentNumber, LayerPayloads)> on_segment_ready;
  /// Optional. It is called at least every 2 s, and ends the session by returning true.
  std::function<bool()> should_stop;
  /// See SegmentTransport::prioritize_stream().
  bool has_priority = false;
};

struct DirectoryCoverage {
  /// See Client::check_directory_coverage().
  std::optional<std::string> error;
  /// The node has the records of every pole, even those that only one pole holds.
  bool has_all_records = false;
};

/// A blocking connection to the control socket of a local ridgecastd. It carries one call at a
/// time: concurrent calls need one Client each. Every function throws Failure with the daemon's
/// error, or if the daemon disconnects or stops replying. In the returned streams, which the daemon
/// has verified, `packet` and `publisher` are empty.
class Client {
 public:
  explicit Client(const std::filesystem::path& socket_path);
  ~Client();

  StreamPtr resolve_name(const ndn::Name& name, Duration timeout = kMaxRequestLifetime);
  CatalogPage list_catalog(const CatalogQuery& query);
  /// Returns all playable versions of `name`, in ascending order.
  CatalogPage list_versions(const ndn::Name& name);
  /// Returns at least the base layer, and fewer than `layer_count` layers if the rest were refused
  /// or timed out. `stream` may be a cut.
  LayerPayloads fetch_segment(const Stream& stream, SegmentNumber number,
                              unsigned layer_count = kMaxLayerCount,
                              Purpose purpose = Purpose::transfer,
                              Duration timeout = kMaxRequestLifetime);
  SegmentNumber find_live_edge(const Stream& stream, Duration timeout = kMaxRequestLifetime);
  /// See InventoryService::take_inventory().
  Inventory take_inventory(const Stream& stream);
  /// Waits until the node has the records of the poles that answer. Returns why a list of names or
  /// versions that is made afterwards may still lack acknowledged video, or nothing if it cannot.
  /// The operator vouches that `spare_pole_count` poles are off and have never stored video.
  std::optional<std::string> check_directory_coverage(unsigned spare_pole_count = 0) {
    return measure_directory_coverage(spare_pole_count).error;
  }
  /// With `cutoff`, the node must also agree with the poles on the records that had arrived by
  /// then.
  DirectoryCoverage measure_directory_coverage(
      unsigned spare_pole_count = 0, const std::optional<ArrivalCutoff>& cutoff = std::nullopt);
  /// Runs Consumer::start_session() until the stream ends or `handlers` ends it. This is the last
  /// call on the connection.
  void play_session(const ndn::Name& name, const SessionHandlers& handlers);

  /// Starts this connection's publication; see PublishRequest. Without `publisher`, the daemon
  /// signs with its own key. Closing the connection destroys the Publication.
  void start_publication(const StreamDescription& description,
                         const std::optional<Identity>& publisher,
                         std::optional<std::chrono::seconds> retention = std::nullopt,
                         unsigned part_count = 1);
  /// See Publication::select_version().
  StreamPtr select_version();
  /// See PartWriter::append_part(). The next segment must be the join of its parts.
  void append_part(const LayerPayloads& payloads);
  /// See Publication::append_segment().
  void append_segment(const LayerPayloads& payloads, bool is_source_lost = false,
                      std::size_t backlog_count = 0, std::optional<FeedDelay> delay = {});
  /// See Publication::resend_segment(). `key` may be in a feed of finish_interrupted_feed().
  void resend_segment(SegmentKey key, const LayerPayloads& payloads);
  void finish_publication(Duration duration);
  /// See Producer::finish_interrupted_feed(); `publisher` is as for start_publication().
  PublicationStatus finish_interrupted_feed(const StreamDescription& description,
                                            const std::optional<Identity>& publisher,
                                            SegmentNumber acknowledged_count,
                                            std::size_t packet_size);
  PublicationStatus get_publication_status();
  /// See Producer::confirm_publication(); `publisher` is as for start_publication().
  bool confirm_publication(StreamId id, const std::optional<Identity>& publisher);
  /// See Producer::list_publications().
  std::vector<PublicationStatus> list_publications();

  /// Blocks until the node has caught up with the directory, which ends even with no neighbour.
  /// The queries of versions, histories, generations and time settings wait for that themselves.
  void wait_until_ready();
  /// See Directory::publish_record().
  void publish_record(const Buffer& record, const Buffer& certificate);
  /// See Directory::get_highest_version().
  std::uint64_t get_highest_version(const ndn::Name& name);
  /// Visits each name under `prefix`, with the Unix time at which its ages were read.
  void visit_history(const ndn::Name& prefix,
                     const std::function<void(const NameHistory&, Duration)>& visit);
  /// The result has no versions if `name` is unknown.
  NameHistory get_history(const ndn::Name& name);
  Generations get_generations();
  /// Returns true if the node has the certificate of `key_id`, a route to it, or its revocation.
  bool is_key_known(NodeId key_id);
  /// Returns true if the node has, or gets from its pole, a withdrawal that covers `stream`.
  bool is_version_withdrawn(const Stream& stream);
  /// Returns what the node's own records say about `stream`. After is_version_withdrawn(), a phone
  /// has those of any revocation that limits it.
  std::optional<VersionHistory> find_version_history(const Stream& stream);
  /// See Directory::find_time_setting().
  std::optional<directory::Fingerprint> find_time_setting(SiteTime min_time);
  /// See Directory::get_first_segment().
  SegmentNumber get_first_segment(const Stream& stream);
  /// Returns the daemon's NodeStatus.
  nlohmann::json get_status();
  /// Returns each step that the daemon takes to resolve and fetch `name`, with its outcome.
  nlohmann::json trace_name(const ndn::Name& name);
  /// Calls a method of the daemon's MethodTable, and returns the whole reply.
  Message call_method(std::string_view method, nlohmann::json parameters, ByteSpan attachment);

 private:
  class Connection;

  /// Calls a method that the daemon refuses while it catches up, as often as it takes. A node
  /// starts to catch up whenever its isolation ends, also just after wait_until_ready().
  nlohmann::json query_directory(std::string_view method, const nlohmann::json& parameters);

  std::unique_ptr<Connection> connection_;
};

}  // namespace ridgecast::control
