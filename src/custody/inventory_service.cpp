#include "base/token_bucket.hpp"
#include "custody/coverage_checker.hpp"
#include "custody/feed_end_verifier.hpp"
#include "custody/inventory_collector.hpp"
#include "custody/pole_roster.hpp"
#include "custody/segment_keys.hpp"
#include "directory/record_ages.hpp"

namespace ridgecast {
namespace custody {
namespace {

constexpr Duration kPoleAnswerTimeout = 3s;
/// How long a pole answers its phones from one inventory.
constexpr Duration kSharedInventoryLifetime = 1s;
/// Ends a pole's inventory before the request of the phone that waits for it.
constexpr Duration kSharedInventoryTimeout = kMaxRequestLifetime - 2s;
/// How much later than a pole this node may date an arrival, and still agree with it.
constexpr Duration kArrivalTolerance = directory::kAgeTolerance + directory::kCalendarAgeTolerance;
constexpr std::size_t kMaxEndedPlaylistFeedCount = 1024;
/// On a phone, this identifier stands for its pole.
constexpr NodeId kOwnPole{};

struct CollectorHandle final : Operation {
  std::shared_ptr<InventoryCollector> collector;
};

StreamId get_inventory_stream(const Stream* stream) {
  return stream ? get_stored_key(*stream, 0).stream : kNoInventoryStream;
}

Inventory select_page(Inventory inventory, SegmentNumber first) {
  auto& runs = inventory.runs;
  std::erase_if(runs, [&](const Inventory::Run& run) { return run.get_end() <= first; });
  runs.resize(std::min(runs.size(), kMaxRunsPerPage));
  if (!runs.empty() && runs[0].first < first) {
    runs[0] = {first, runs[0].get_end() - first, runs[0].layer_count};
  }
  return inventory;
}

class InventoryServiceBase : public InventoryService {
 public:
  FeedEndState poll_feed_end(const Stream& stream) override {
    return feed_end_verifier_.poll_feed_end(stream);
  }
  StoredFeedLength poll_stored_length(const Stream& stream) override {
    return feed_end_verifier_.poll_stored_length(stream);
  }
  void record_ended_playlists(const Stream& stream, EndedPlaylists playlists) override {
    if (merge_ended_playlists(stream.id, playlists))
      ended_feeds_[stream.id].announcement = take_inventory(stream, [](const auto&) {});
  }
  EndedPlaylists get_ended_playlists(StreamId stream) const override {
    const auto found = ended_feeds_.find(stream);
    return found == ended_feeds_.end() ? EndedPlaylists{} : found->second.playlists;
  }

 protected:
  explicit InventoryServiceBase(const Context& node_context) : context(node_context) {}

  OperationHandle start_collector(InventoryCollector::Request request) {
    auto handle = std::make_unique<CollectorHandle>();
    handle->collector =
        std::make_shared<InventoryCollector>(context.environment, std::move(request));
    std::erase_if(collectors_, [](const auto& collector) { return collector.expired(); });
    collectors_.push_back(handle->collector);
    return handle;
  }

  virtual bool is_pole(NodeId node) const = 0;

  /// Returns true if `playlists` were news.
  bool merge_ended_playlists(StreamId stream, EndedPlaylists playlists) {
    if (playlists.playlist_count <= get_ended_playlists(stream).playlist_count) return false;
    if (ended_feeds_.size() >= kMaxEndedPlaylistFeedCount && !ended_feeds_.contains(stream))
      ended_feeds_.erase(ended_feeds_.begin());
    ended_feeds_[stream].playlists = playlists;
    return true;
  }

  void learn_ended_playlists(NodeId source, const InventoryQuery& header) {
    if (header.ended_playlists.playlist_count > 0 && is_pole(source))
      merge_ended_playlists(header.first.stream, header.ended_playlists);
  }

  InventoryQuery add_ended_playlists(InventoryQuery header) const {
    header.ended_playlists = get_ended_playlists(header.first.stream);
    return header;
  }

  void deliver_page(NodeId source, ByteSpan body) {
    const auto page = decode_inventory_page(body);
    if (!page) return context.environment.counters.increment("drop.inventory_malformed");
    learn_ended_playlists(source, page->query);
    for (const auto& collector : collectors_) {
      if (!collector.expired()) collector.lock()->on_page_received(source, *page);
    }
  }

  Context context;

 private:
  struct EndedFeed {
    EndedPlaylists playlists;
    /// The inventory whose queries tell the other poles.
    OperationHandle announcement;
  };

  std::vector<std::weak_ptr<InventoryCollector>> collectors_;
  std::map<StreamId, EndedFeed> ended_feeds_;
  FeedEndVerifier feed_end_verifier_{context, *this};
};

class PhoneInventoryService final : public InventoryServiceBase {
 public:
  explicit PhoneInventoryService(const Context& node_context) : InventoryServiceBase(node_context) {
    context.link.set_handler(MessageType::inventory, [this](Neighbor sender, ByteSpan body) {
      if (context.neighbors.get_neighbor_role(sender) == KeyRole::pole)
        deliver_page(kOwnPole, body);
    });
  }

  OperationHandle start_inventory(const Stream* stream, Duration timeout,
                                  Callback<Inventory> on_done) override {
    return start_collector({get_inventory_stream(stream),
                            {kOwnPole},
                            timeout,
                            timeout,
                            [this](NodeId, const InventoryQuery& query) { send_query(query); },
                            [on_done](const auto& collector) { on_done(get_result(collector)); }});
  }

 private:
  bool is_pole(NodeId node) const override { return node == kOwnPole; }

  void send_query(const InventoryQuery& query) {
    if (const auto pole = context.neighbors.find_pole()) {
      context.link.send_message(*pole, MessageType::inventory, encode_inventory_query(query));
    }
  }

  static Result<Inventory> get_result(const InventoryCollector& collector) {
    const auto answers = collector.list_answers();
    if (answers.empty())
      return make_error(ErrorCode::timeout, "no pole answered the inventory query");
    Inventory inventory = answers.at(kOwnPole).inventory;
    inventory.pole_runs = inventory.runs = collector.list_runs();
    return inventory;
  }
};

class BackboneInventoryService final : public InventoryServiceBase {
 public:
  explicit BackboneInventoryService(const Context& node_context)
      : InventoryServiceBase(node_context) {
    for (const DatagramPort port : {DatagramPort::inventory, DatagramPort::coverage}) {
      context.datagrams.set_datagram_handler(
          port, std::bind_front(&BackboneInventoryService::on_datagram, this, port));
    }
    context.link.set_handler(MessageType::inventory,
                             std::bind_front(&BackboneInventoryService::on_phone_query, this));
  }

  void set_segment_counter(
      const std::function<std::optional<SegmentNumber>(StreamId)>& count_segments) override {
    count_segments_ = count_segments;
  }
  void set_abandonment_check(const std::function<bool(StreamId)>& is_abandoned) override {
    is_abandoned_ = is_abandoned;
  }

  OperationHandle start_inventory(const Stream* stream, Duration timeout,
                                  Callback<Inventory> on_done) override {
    return query_poles(DatagramPort::inventory, stream, std::nullopt, timeout, on_done);
  }

  OperationHandle start_arrival_check(const ArrivalCutoff& cutoff, Duration timeout,
                                      Callback<Inventory> on_done) override {
    return query_poles(DatagramPort::inventory, nullptr, cutoff, timeout, on_done);
  }

  std::optional<Coverage> poll_coverage(TimePoint since) override {
    return coverage_checker_.poll_coverage(since);
  }

 private:
  struct SharedInventory {
    OperationHandle operation;
    std::optional<Inventory> result;
    TimePoint expires_at = TimePoint::max();
  };

  bool is_pole(NodeId node) const override { return roster_.list_reachable_poles().contains(node); }

  using AnswerPredicate = std::function<bool(const InventoryPage&)>;

  /// Returns a predicate that is true if an answer's sender knows of no record, and of no arrival
  /// by `cutoff`, that this node lacks.
  AnswerPredicate make_synchronization_check(const std::optional<ArrivalCutoff>& cutoff) const {
    std::set<std::uint64_t> hashes{0};
    if (cutoff) {
      // Nodes' ages differ slightly, so a pole's list may end a little earlier or later.
      const auto prefixes =
          context.directory.list_arrival_hashes({cutoff->signer, cutoff->age - kArrivalTolerance});
      hashes.insert(prefixes.begin(), prefixes.end());
    }
    return [this, hashes = std::move(hashes)](const InventoryPage& page) {
      return context.directory.includes_record_set(page.record_set_hash) &&
             hashes.contains(page.arrival_hash);
    };
  }

  OperationHandle query_poles(DatagramPort port, const Stream* stream,
                              const std::optional<ArrivalCutoff>& cutoff, Duration timeout,
                              const Callback<Inventory>& on_done) {
    const AnswerPredicate is_synchronized = make_synchronization_check(cutoff);
    const TimePoint started_at = context.environment.now();
    const StreamId id = get_inventory_stream(stream);
    const std::set<NodeId> poles = roster_.list_reachable_poles();
    InventoryCollector::Request request{id, poles, timeout, kPoleAnswerTimeout};
    std::optional<NodeId> origin;
    if (stream) {
      const auto source = context.directory.find_stream(id);
      origin = source ? (*source)->origin : stream->origin;
      if (!poles.contains(*origin)) request.publisher = origin;
      if (origin == context.identity->get_id() || context.routes.find_route(*origin)) {
        request.nodes.insert(*origin);
      }
    } else {
      request.is_answer_final = is_synchronized;
    }
    // So few poles may all have lost their rosters with their disks. Publishers have rosters too.
    if (poles.size() < kCustodyCopyCount) {
      for (const RouteInfo& route : context.routes.list_routes()) {
        request.nodes.insert(route.destination);
      }
    }
    request.send_query = [=, this](NodeId node, InventoryQuery query) {
      if (cutoff)
        query.cutoff = {cutoff->signer, cutoff->age + (context.environment.now() - started_at)};
      context.environment.counters.increment("custody.inventory_queries");
      context.datagrams.send_datagram(node, port,
                                      encode_inventory_query(add_ended_playlists(query)));
    };
    request.on_done = [=, this](const InventoryCollector& collector) {
      on_done(get_result(collector, poles, origin, is_synchronized));
    };
    return start_collector(std::move(request));
  }

  Inventory get_result(const InventoryCollector& collector, const std::set<NodeId>& poles,
                       std::optional<NodeId> origin, const AnswerPredicate& is_synchronized) const {
    Inventory inventory{.runs = collector.list_runs(),
                        .pole_runs = collector.list_pole_runs(),
                        .runs_by_pole = collector.get_runs_by_pole()};
    const std::map<NodeId, InventoryPage> answers = collector.list_answers();
    const RosterCounts own_counts = roster_.count_poles();
    unsigned pole_count = std::max<unsigned>(own_counts.known_pole_count, poles.size());
    unsigned issued_count = own_counts.issued_pole_count;
    unsigned answer_count = 0;
    for (const auto& [node, page] : answers) {
      pole_count = std::max(pole_count, page.roster.known_pole_count);
      issued_count = std::max(issued_count, page.roster.issued_pole_count);
      answer_count += poles.count(node);
      inventory.has_origin |= node == origin && page.inventory.has_origin;
    }
    // A site has at least kCustodyCopyCount poles. For a stream, the missing ones are unreachable,
    // which leaves its end unknown. For the directory, those with a key are unseen, which is
    // stricter.
    const unsigned total_count = std::max({issued_count, pole_count, kCustodyCopyCount});
    const unsigned seen_count = origin ? std::max(pole_count, kCustodyCopyCount) : pole_count;
    inventory.unseen_pole_count = std::max(issued_count, seen_count) - seen_count;
    inventory.unreachable_pole_count = total_count - inventory.unseen_pole_count - answer_count;
    const bool has_silent_pole = answer_count < pole_count;
    // The start that an upgrade needs is no restart, so that the stores of an earlier release give
    // the same archive as before. But if another pole shows that the silent ones may have run this
    // release, such a store may be a restored backup.
    const auto is_upgrade_start = [&](NodeId pole) {
      return answers.at(pole).roster.is_upgraded &&
             std::ranges::all_of(answers, [&](const auto& answer) {
               const RosterCounts& roster = answer.second.roster;
               return answer.first == pole || !poles.contains(answer.first) ||
                      (roster.is_upgraded && roster.contacted_pole_count <= answer_count);
             });
    };
    std::optional<unsigned> newly_revoked_count;
    for (const auto& [node, page] : answers) {
      if (!poles.contains(node)) continue;
      // A roster is lost with its disk, so a short one has not seen some pole since then.
      if (has_silent_pole && page.roster.known_pole_count < pole_count) {
        ++inventory.new_disk_pole_count;
        continue;
      }
      // One pole that has reached all the others since a revocation proves that they have met.
      newly_revoked_count =
          std::min(newly_revoked_count.value_or(UINT_MAX), page.roster.newly_revoked_pole_count);
      if (!is_synchronized(page)) {
        ++inventory.unsynchronized_pole_count;
      } else if (has_silent_pole && page.roster.contacted_pole_count < pole_count &&
                 !is_upgrade_start(node)) {
        ++inventory.restarted_pole_count;
      }
    }
    if (inventory.new_disk_pole_count == 0 && inventory.restarted_pole_count > 0) {
      inventory.new_disk_pole_count = 1;
      --inventory.restarted_pole_count;
    }
    if (has_silent_pole) inventory.new_disk_pole_count += newly_revoked_count.value_or(0);
    // Poles with no records may all have lost their disks, so an unseen pole may have the only
    // copy.
    if (issued_count > pole_count && !context.directory.has_site_records())
      inventory.new_disk_pole_count = answer_count;
    return inventory;
  }

  void on_datagram(DatagramPort port, NodeId source, ByteSpan body) {
    roster_.record_contact(source);
    const auto query = decode_inventory_query(body);
    if (!query) return deliver_page(source, body);
    learn_ended_playlists(source, *query);
    if (context.has_fallback_store || !context.store.is_loaded()) return;
    if (query->first.stream == kNoInventoryStream && source != context.identity->get_id())
      coverage_checker_.charge_budget(query->nonce);
    InventoryPage page{add_ended_playlists(*query), roster_.count_poles(),
                       describe_own_segments(query->first),
                       context.directory.get_record_set_hash()};
    if (query->cutoff)
      page.arrival_hash = context.directory.list_arrival_hashes(*query->cutoff).back();
    context.datagrams.send_datagram(source, port, encode_inventory_page(page));
  }

  Inventory describe_own_segments(SegmentKey first) {
    Inventory inventory{list_stored_runs(first)};
    // The store cannot tell the length: a camera stays on air while its disk is full.
    const std::optional<SegmentNumber> published_count = count_segments_(first.stream);
    inventory.has_origin = published_count && !is_abandoned_(first.stream);
    // A read error must not shorten a feed either.
    const auto unreadable = context.store.find_last_unreadable_segment(first.stream);
    const SegmentNumber known_count =
        std::max(published_count.value_or(0), unreadable ? *unreadable + 1 : 0);
    const SegmentNumber end = std::max(inventory.get_segment_count(), first.segment);
    if (known_count > end && inventory.runs.size() < kMaxRunsPerPage)
      inventory.runs.push_back({end, known_count - end, 0});
    return inventory;
  }

  std::vector<Inventory::Run> list_stored_runs(SegmentKey key) {
    verify_last_segment(key.stream);
    std::vector<Inventory::Run> runs;
    for (; const auto segment = context.store.find_next_segment(key); ++key.segment) {
      key.segment = *segment;
      const unsigned layer_count = context.store.get_layer_count(key);
      if (runs.empty() || runs.back().get_end() != *segment ||
          runs.back().layer_count != layer_count) {
        if (runs.size() == kMaxRunsPerPage) break;
        runs.push_back({*segment, 0, layer_count});
      }
      ++runs.back().count;
    }
    return runs;
  }

  /// Bit rot in a key must not lengthen a feed. The store drops a segment whose manifest is
  /// corrupt, and keeps one that it cannot read.
  void verify_last_segment(StreamId id) {
    const auto stream = context.directory.find_stream(id);
    if (!stream) return;
    while (const auto last = context.store.find_last_segment(id)) {
      context.store.load_manifest(**stream, *last);
      if (context.store.find_last_segment(id) == last ||
          context.store.find_last_unreadable_segment(id) == last)
        return;
    }
  }

  /// The phone repeats its query, so the pole keeps no state for it.
  void on_phone_query(Neighbor phone, ByteSpan body) {
    const TimePoint now = context.environment.now();
    const auto query = decode_inventory_query(body);
    if (!query || !phone_query_budgets_.get_bucket(hash_value(phone)).try_consume(now) ||
        !total_query_budget_.try_consume(now)) {
      return context.environment.counters.increment("drop.inventory_query");
    }
    std::erase_if(shared_, [&](const auto& item) { return item.second.expires_at <= now; });
    const auto found = shared_.find(query->first.stream);
    if (found == shared_.end()) return start_shared_inventory(query->first.stream);
    if (const auto& result = found->second.result) {
      context.link.send_message(
          phone, MessageType::inventory,
          encode_inventory_page(
              {add_ended_playlists(*query), {}, select_page(*result, query->first.segment)}));
    }
  }

  void start_shared_inventory(StreamId id) {
    const TimePoint now = context.environment.now();
    const StreamPtr stream = context.directory.find_stream(id).value_or(nullptr);
    if ((!stream && id != kNoInventoryStream) || datagram_budget_.get_token_count(now) <= 0) return;
    datagram_budget_.consume_tokens(roster_.count_poles().known_pole_count + 1, now);
    shared_[id].operation = start_inventory(
        stream.get(), kSharedInventoryTimeout, [this, id](const Result<Inventory>& result) {
          shared_[id] = {nullptr, *result, context.environment.now() + kSharedInventoryLifetime};
        });
  }

  PoleRoster roster_{context};
  CoverageChecker coverage_checker_{context.environment, roster_,
                                    std::bind_front(&BackboneInventoryService::query_poles, this,
                                                    DatagramPort::coverage, nullptr, std::nullopt)};
  std::function<std::optional<SegmentNumber>(StreamId)> count_segments_ = [](StreamId) {
    return std::nullopt;
  };
  std::function<bool(StreamId)> is_abandoned_ = [](StreamId) { return false; };
  /// The inventories that this node takes for phones. `datagram_budget_` bounds their number.
  std::map<StreamId, SharedInventory> shared_;
  /// Phones are untrusted. Together they cause at most 20 backbone queries a second.
  TokenBucket datagram_budget_{50ms, 1000};
  TokenBucket total_query_budget_{20ms, 100};
  TokenBucketTable phone_query_budgets_{64, {100ms, 40}};
};

}  // namespace
}  // namespace custody

std::unique_ptr<InventoryService> create_inventory_service(
    const InventoryService::Context& context) {
  if (!context.identity) return std::make_unique<custody::PhoneInventoryService>(context);
  return std::make_unique<custody::BackboneInventoryService>(context);
}

}  // namespace ridgecast
