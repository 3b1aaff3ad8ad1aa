#include "custody/custodian.hpp"

#include "custody/advertiser.hpp"
#include "custody/copy_verifier.hpp"
#include "custody/distant_copy_placer.hpp"
#include "custody/ledger_recovery.hpp"
#include "custody/progress_reporter.hpp"
#include "custody/receipt_sender.hpp"
#include "custody/replicator.hpp"
#include "custody/revision_messages.hpp"
#include "custody/scrubber.hpp"

namespace ridgecast {
namespace custody {
namespace {

/// A custodian leaves the offerer one to two of these periods to place the other copies.
constexpr Duration kGracePeriod = 10s;
/// How long a receipt waits for more to acknowledge. An offer's base layer is usually stored by
/// then.
constexpr Duration kReceiptDelay = 500ms;
constexpr Duration kFeedBaseReceiptDelay = 800ms;
/// The receipt for a later layer or segment usually comes within this time.
constexpr Duration kEnhancementReceiptDelay = 2s;
constexpr std::size_t kMaxRevisionQueryCount = 256;

class PoleCustodian final : public Custodian {
 public:
  PoleCustodian(const CustodyContext& context, std::uint64_t capacity_bytes)
      : context_(context), capacity_bytes_(capacity_bytes) {
    context.datagrams.set_datagram_handler(DatagramPort::custodian,
                                           std::bind_front(&PoleCustodian::on_datagram, this));
    context.datagrams.set_datagram_handler(
        DatagramPort::distant_copy, std::bind_front(&PoleCustodian::on_distant_datagram, this));
    context.holders.set_held_layer_counter(
        std::bind_front(&PoleCustodian::count_held_layers, this));
    context.holders.set_holder_prefetcher(std::bind_front(&PoleCustodian::prefetch_segment, this));
    // A node that was cut off throughout the suspension still counts the evicted copies.
    ledger_.set_eviction_listener([this] { receipts_.advance_epoch(); });
    replicator_.set_receipt_handler(
        std::bind_front(&SurplusReleaser::on_receipt_received, &releaser_));
  }

  void set_battery_low(bool is_low) override {
    receipts_.set_battery_low(is_low);
    replicator_.set_battery_low(is_low);
    distant_copies_.set_battery_low(is_low);
  }

  std::vector<std::vector<NodeId>> list_holder_groups() const override {
    std::set<std::vector<NodeId>> groups;
    for (const auto& [key, obligation] : ledger_.get_obligations()) {
      std::vector<NodeId> group;
      for (const Copy& copy : obligation.copies) {
        if (replicator_.get_peers().count_valid_layers(obligation, copy) >= obligation.layer_count)
          group.push_back(copy.pole);
      }
      std::ranges::sort(group);
      groups.insert(std::move(group));
    }
    return {groups.begin(), groups.end()};
  }

  std::set<NodeId> list_publishers() const override {
    std::set<NodeId> publishers;
    for (const StreamId id : ledger_.list_streams()) {
      if (const auto stream = context_.directory.find_stored_stream(id))
        publishers.insert((*stream)->origin);
    }
    return publishers;
  }

 private:
  SegmentKey resolve_key(SegmentKey key) const {
    if (key.segment != kAnySegment) return key;
    return {key.stream, context_.store.find_last_segment(key.stream).value_or(0)};
  }

  OperationHandle prefetch_segment(const HolderQuery& query,
                                   const std::function<void()>& on_ready) const {
    return context_.store.prefetch_segment(resolve_key(query.key), std::max(query.layer_count, 1U),
                                           on_ready);
  }

  unsigned count_held_layers(const HolderQuery& query) const {
    const SegmentKey key = resolve_key(query.key);
    const unsigned layer_count = std::max(query.layer_count, 1U);
    if (context_.store.get_layer_count(key) < layer_count) return 0;
    // A corrupt copy must not answer a search, or it would hide the intact ones farther away.
    const auto stream = context_.directory.find_stream(key.stream);
    const bool is_intact = stream
                               ? context_.store.verify_segment(**stream, key.segment, layer_count)
                               : stream.error().code != ErrorCode::withdrawn;
    return is_intact ? context_.store.get_layer_count(key) : 0;
  }

  void on_datagram(NodeId source, ByteSpan body) {
    if (const auto message = decode_revision_message(body))
      return confirm_revision(source, *message);
    const auto offer = decode_offer(body);
    const auto query = decode_inventory_query(body);
    if (!offer && !query) return replicator_.on_receipt_received(source, body);
    // The other nodes then replace this pole, as they do a dead one.
    if (scrubber_.is_disk_unreadable())
      return context_.environment.counters.increment("drop.custody_disk_unreadable");
    if (query) {
      const InventoryPage page{.query = *query,
                               .inventory = {.runs = receipts_.list_held_runs(query->first)}};
      return context_.datagrams.send_datagram(source, DatagramPort::publisher,
                                              encode_inventory_page(page));
    }
    const Offerer offerer{source, offer->is_from_custodian, offer->nonce, offer->has_certificate};
    if (offer->is_release) return on_release_announced(offerer, *offer);
    const Duration delay = std::max<Duration>(kReceiptDelay, offer->receipt_delay);
    if (offer->is_audit) receipts_.flush_receipt(offerer);
    receipts_.queue_receipt(offerer, delay);
    for (const Offer::Item& item : offer->items) {
      receipts_.queue_receipt(offerer, delay, item.key);
      if (offer->is_audit && is_copy_lost(item)) scrubber_.record_loss(item.key);
      on_segment_offered(offerer, *offer, item);
    }
    if (offer->is_audit) receipts_.flush_receipt(offerer);
  }

  void on_distant_datagram(NodeId source, ByteSpan body) {
    const auto route = context_.routes.find_route(source);
    if (!route || !route->is_pole || scrubber_.is_disk_unreadable()) return;
    if (const auto offer = decode_distant_offer(body)) distant_copies_.on_offer(source, *offer);
    if (const auto reply = decode_distant_reply(body)) placer_.on_reply(source, *reply);
  }

  FetchClass classify_fetch(const Offerer& offerer, const Offer::Item& item) const {
    if (offerer.is_custodian) return FetchClass::repair;
    if (!item.is_handover) return FetchClass::import;
    const auto stream = context_.directory.find_stream(item.key.stream);
    return stream && (*stream)->kind == StreamKind::clip ? FetchClass::clip_handover
                                                         : FetchClass::feed_handover;
  }

  void confirm_revision(NodeId publisher, const RevisionMessage& query) {
    const auto stream = context_.directory.find_stored_stream(query.stream);
    if (!stream || (*stream)->revision < query.revision) return;
    if (revision_queries_.size() == kMaxRevisionQueryCount)
      return context_.environment.counters.increment("drop.custody_receipt_queue_full");
    revision_queries_.emplace_back(publisher, query);
    if (revision_queries_.size() == 1) sync_revisions();
  }

  /// Confirms the revisions that are queued now, once the directory has synced them.
  void sync_revisions() {
    record_sync_ = context_.directory.sync_records(
        [this, count = revision_queries_.size()](const Result<>& result) {
          for (const auto& [publisher, query] :
               std::span(revision_queries_).first(result ? count : 0)) {
            context_.datagrams.send_datagram(
                publisher, DatagramPort::publisher,
                encode_revision_message({/*is_confirmation=*/true, query.stream, query.revision}));
          }
          revision_queries_.erase(revision_queries_.begin(), revision_queries_.begin() + count);
          if (!revision_queries_.empty()) sync_revisions();
        });
  }

  void on_release_announced(const Offerer& offerer, const Offer& offer) {
    for (const Offer::Item& item : offer.items) {
      releaser_.abandon_release(item.key);
      if (Obligation* obligation = ledger_.find_obligation(item.key))
        add_named_custodians(*obligation, item);
      verifier_.confirm_copy(offerer, item.key);
    }
  }

  bool is_copy_lost(const Offer::Item& item) const {
    return !releaser_.is_released(item.key) &&
           receipts_.count_held_layers(item.key) < item.layer_count &&
           context_.directory.get_custody_state(item.key) == CustodyState::required;
  }

  void on_segment_offered(const Offerer& offerer, const Offer& offer, const Offer::Item& item) {
    const SegmentKey key = item.key;
    if (Obligation* obligation = ledger_.find_obligation(key)) {
      add_other_custodians(*obligation, offerer, item);
    }
    const unsigned held_count = receipts_.count_held_layers(key);
    if (held_count >= item.layer_count || receipts_.is_refusing(item)) return;
    // A custodian that still lists a released copy asks for it again only if it needs another.
    if (offerer.is_custodian && !item.is_selected && releaser_.is_released(key)) return;
    std::vector<NodeId> holders = item.other_custodians;
    holders.insert(offer.is_battery_low ? holders.end() : holders.begin(), offerer.node);
    fetch_queue_.add_request(
        {.key = key,
         .layer_count = item.layer_count,
         .held_layer_count = held_count,
         .holder = holders.front(),
         .fallback_holders = {holders.begin() + 1, holders.end()},
         .fetch_class = classify_fetch(offerer, item),
         .not_before = context_.environment.now() + item.fetch_delay,
         .on_stored = std::bind_front(&PoleCustodian::on_layers_stored, this, offerer, item,
                                      offer.receipt_delay),
         // The offerer tries no other pole until it has the refusal.
         .on_storage_failed = [=, this] { receipts_.queue_receipt(offerer, kReceiptDelay); }});
  }

  void on_layers_stored(const Offerer& offerer, const Offer::Item& item, Duration min_receipt_delay,
                        SegmentKey stored_key, unsigned layer_count) {
    const SegmentKey key = item.key;
    if (context_.directory.get_custody_state(key) != CustodyState::required) return;
    const bool is_further_copy = offerer.is_custodian && !ledger_.find_obligation(key);
    Obligation& obligation = ledger_.add_obligation(key, stored_key);
    releaser_.forget_release(key);
    distant_copies_.forget_copy(key);
    if (is_further_copy) {
      obligation.is_releasable = true;
      for (const NodeId pole : item.earlier_holders) obligation.add_earlier_holder(pole);
      obligation.add_earlier_holder(offerer.node);
    }
    obligation.layer_count = std::max<unsigned>(obligation.layer_count, layer_count);
    add_other_custodians(obligation, offerer, item);
    receipts_.queue_receipt(offerer,
                            std::max(min_receipt_delay, get_receipt_delay(item, layer_count)), key);
    progress_reporter_.schedule_review(stored_key.stream);
    advertiser_.record_growth(stored_key.stream);
    start_grace_period(key);
  }

  void start_grace_period(SegmentKey key) {
    advertiser_.schedule_review();
    newer_keys_.insert(key);
    if (!grace_timer_.is_running()) grace_timer_.start_after(kGracePeriod);
  }

  Duration get_receipt_delay(const Offer::Item& item, unsigned layer_count) const {
    const auto stream = context_.directory.find_stream(item.key.stream);
    if (stream && (*stream)->is_running_feed())
      return layer_count > 1 ? kEnhancementReceiptDelay : kFeedBaseReceiptDelay;
    return layer_count > 1 && layer_count < item.layer_count ? kEnhancementReceiptDelay
                                                             : kReceiptDelay;
  }

  void add_other_custodians(Obligation& obligation, const Offerer& offerer,
                            const Offer::Item& item) const {
    if (offerer.is_custodian) obligation.add_copy(offerer.node);
    for (const NodeId pole : item.earlier_holders) obligation.add_earlier_holder(pole);
    add_named_custodians(obligation, item);
  }

  void add_named_custodians(Obligation& obligation, const Offer::Item& item) const {
    for (const NodeId pole : item.other_custodians) {
      if (pole != context_.identity.get_id()) obligation.add_copy(pole);
    }
  }

  void end_grace_period() {
    for (const SegmentKey key : older_keys_) {
      if (!newer_keys_.contains(key)) replicator_.review_obligation(key);
    }
    older_keys_ = std::exchange(newer_keys_, {});
    if (!older_keys_.empty()) grace_timer_.start_after(kGracePeriod);
  }

  CustodyContext context_;
  std::uint64_t capacity_bytes_;
  Ledger ledger_{context_, kCustodianLedgerPrefix};
  FetchQueue fetch_queue_{context_, capacity_bytes_};
  ReceiptSender receipts_{context_, ledger_, fetch_queue_,
                          [this](SegmentKey key) { return releaser_.is_released(key); }};
  Replicator replicator_{context_, ledger_, /*is_custodian=*/true};
  SurplusReleaser releaser_{context_, ledger_, replicator_, [this] {
                              receipts_.advance_epoch();
                              advertiser_.schedule_review();
                            }};
  HolderMap holder_map_{context_};
  DistantCopyHolder distant_copies_{
      context_,
      capacity_bytes_,
      ledger_,
      releaser_,
      fetch_queue_,
      holder_map_,
      {.on_stored = [this](StreamId stream) { advertiser_.record_growth(stream); },
       .on_promoted = std::bind_front(&PoleCustodian::start_grace_period, this)}};
  DistantCopyPlacer placer_{context_, ledger_, replicator_, holder_map_};
  Advertiser advertiser_{context_, ledger_, distant_copies_, holder_map_};
  CopyVerifier verifier_{context_, ledger_, receipts_};
  Scrubber scrubber_{context_, ledger_, fetch_queue_, [this] { receipts_.advance_epoch(); }};
  ProgressReporter progress_reporter_{context_};
  std::vector<std::pair<NodeId, RevisionMessage>> revision_queries_;
  OperationHandle record_sync_;
  /// The obligations that grew in the current grace period, and in the one before.
  std::set<SegmentKey> newer_keys_;
  std::set<SegmentKey> older_keys_;
  Timer grace_timer_{context_.environment.scheduler, [this] { end_grace_period(); }};
  LedgerRecovery recovery_{context_, ledger_, releaser_, distant_copies_,
                           std::bind_front(&PoleCustodian::start_grace_period, this)};
};

}  // namespace
}  // namespace custody

std::unique_ptr<Custodian> create_custodian(const CustodyContext& context,
                                            std::uint64_t capacity_bytes) {
  return std::make_unique<custody::PoleCustodian>(context, capacity_bytes);
}

}  // namespace ridgecast
