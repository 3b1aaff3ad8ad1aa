#include "base/token_bucket.hpp"
#include "custody/inventory_collector.hpp"
#include "custody/pole_roster.hpp"
#include "custody/segment_keys.hpp"

namespace ridgecast {
namespace custody {
namespace {

constexpr Duration kPoleAnswerTimeout = 3s;
/// How long a pole answers its phones from one inventory.
constexpr Duration kSharedInventoryLifetime = 1s;
/// Ends a pole's inventory before the request of the phone that waits for it.
constexpr Duration kSharedInventoryTimeout = kMaxRequestLifetime - 2s;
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

  void deliver_page(NodeId source, ByteSpan body) {
    const auto page = decode_inventory_page(body);
    if (!page) return context.environment.counters.increment("drop.inventory_malformed");
    for (const auto& collector : collectors_) {
      if (!collector.expired()) collector.lock()->on_page_received(source, *page);
    }
  }

  Context context;

 private:
  std::vector<std::weak_ptr<InventoryCollector>> collectors_;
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
    context.datagrams.set_datagram_handler(
        DatagramPort::inventory, std::bind_front(&BackboneInventoryService::on_datagram, this));
    context.link.set_handler(MessageType::inventory,
                             std::bind_front(&BackboneInventoryService::on_phone_query, this));
  }

  void set_segment_counter(
      const std::function<std::optional<SegmentNumber>(StreamId)>& count_segments) override {
    count_segments_ = count_segments;
  }

  OperationHandle start_inventory(const Stream* stream, Duration timeout,
                                  Callback<Inventory> on_done) override {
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
      request.is_answer_final = [this](const InventoryPage& page) {
        return context.directory.includes_record_set(page.record_set_hash);
      };
    }
    // So few poles may all have lost their rosters with their disks. Publishers have rosters too.
    if (poles.size() < kCustodyCopyCount) {
      for (const RouteInfo& route : context.routes.list_routes()) {
        request.nodes.insert(route.destination);
      }
    }
    request.send_query = [this](NodeId node, const InventoryQuery& query) {
      context.environment.counters.increment("custody.inventory_queries");
      context.datagrams.send_datagram(node, DatagramPort::inventory, encode_inventory_query(query));
    };
    request.on_done = [=, this](const InventoryCollector& collector) {
      on_done(get_result(collector, poles, origin));
    };
    return start_collector(std::move(request));
  }

 private:
  struct SharedInventory {
    OperationHandle operation;
    std::optional<Inventory> result;
    TimePoint expires_at = TimePoint::max();
  };

  Inventory get_result(const InventoryCollector& collector, const std::set<NodeId>& poles,
                       std::optional<NodeId> origin) const {
    Inventory inventory{.runs = collector.list_runs(),
                        .pole_runs = collector.list_pole_runs(),
                        .runs_by_pole = collector.get_runs_by_pole()};
    const std::map<NodeId, InventoryPage> answers = collector.list_answers();
    unsigned pole_count = std::max<unsigned>(roster_.count_poles(), poles.size());
    unsigned answer_count = 0;
    for (const auto& [node, page] : answers) {
      pole_count = std::max(pole_count, page.known_pole_count);
      answer_count += poles.count(node);
      inventory.has_origin |= node == origin && page.inventory.has_origin;
    }
    inventory.unreachable_pole_count = std::max(pole_count, kCustodyCopyCount) - answer_count;
    for (const auto& [node, page] : answers) {
      if (!poles.contains(node)) continue;
      // A roster is lost with its disk, so a short one has not seen some pole since then.
      if (answer_count < pole_count && page.known_pole_count < pole_count) {
        ++inventory.new_disk_pole_count;
      } else if (!context.directory.includes_record_set(page.record_set_hash)) {
        ++inventory.unsynchronized_pole_count;
      }
    }
    return inventory;
  }

  void on_datagram(NodeId source, ByteSpan body) {
    const auto query = decode_inventory_query(body);
    if (!query) return deliver_page(source, body);
    const InventoryPage page{*query, roster_.count_poles(), describe_own_segments(query->first),
                             context.directory.get_record_set_hash()};
    context.datagrams.send_datagram(source, DatagramPort::inventory, encode_inventory_page(page));
  }

  Inventory describe_own_segments(SegmentKey first) {
    Inventory inventory{list_stored_runs(first)};
    // The store cannot tell the length: a camera stays on air while its disk is full.
    const std::optional<SegmentNumber> published_count = count_segments_(first.stream);
    inventory.has_origin = published_count.has_value();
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
          encode_inventory_page({*query, 0, select_page(*result, query->first.segment)}));
    }
  }

  void start_shared_inventory(StreamId id) {
    const TimePoint now = context.environment.now();
    const StreamPtr stream = context.directory.find_stream(id).value_or(nullptr);
    if ((!stream && id != kNoInventoryStream) || datagram_budget_.get_token_count(now) <= 0) return;
    datagram_budget_.consume_tokens(roster_.count_poles() + 1, now);
    shared_[id].operation = start_inventory(
        stream.get(), kSharedInventoryTimeout, [this, id](const Result<Inventory>& result) {
          shared_[id] = {nullptr, *result, context.environment.now() + kSharedInventoryLifetime};
        });
  }

  PoleRoster roster_{context};
  std::function<std::optional<SegmentNumber>(StreamId)> count_segments_ = [](StreamId) {
    return std::nullopt;
  };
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
