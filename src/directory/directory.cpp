#include "directory/directory.hpp"

#include "content/naming.hpp"
#include "directory/phone_responder.hpp"
#include "directory/pole_responder.hpp"
#include "directory/replica.hpp"
#include "directory/replica_resolver.hpp"

namespace ridgecast {
namespace directory {
namespace {

/// The part of the interface that is the same on every role.
class DirectoryBase : public Directory {
 public:
  DirectoryBase(Environment& environment, MessageLink& link, NeighborView& neighbors,
                TrustStore& trust, NodeRole role, SiteTime node_not_after)
      : trust_(trust),
        store_(environment, trust, role, node_not_after),
        context_{environment, link, neighbors, store_} {}

  OperationHandle resolve_name(const ndn::Name& name, Duration timeout,
                               Callback<StreamPtr> on_done) override {
    return resolve_query(name, timeout, std::move(on_done));
  }

  OperationHandle resolve_stream(StreamId id, Duration timeout,
                                 Callback<StreamPtr> on_done) override {
    return resolve_query(id, timeout, std::move(on_done));
  }

  OperationHandle list_catalog(const CatalogQuery& query, Duration timeout,
                               Callback<CatalogPage> on_done) override {
    return get_resolver().start_lookup(query, timeout, /*is_proxied=*/false, std::move(on_done));
  }

  void set_route_check(std::function<bool(NodeId)> is_reachable) override {
    context_.is_reachable = std::move(is_reachable);
  }

  Result<StreamPtr> find_stream(StreamId id) const override {
    return context_.store.find_stream(id);
  }

  Result<StreamPtr> find_stored_stream(StreamId id) const override {
    constexpr std::size_t kMaxCachedStreamCount = 512;
    const StreamEntry* entry = store_.get_index().find_stream(id);
    if (!entry ||
        (entry->status.custody_state >= VersionState::withdrawn &&
         !store_.get_index().is_kept_by_cut({id, kAnySegment})) ||
        (entry->status.is_servable() && entry->status.get_end() == kAnySegment)) {
      return context_.store.find_stream(id);
    }
    const Fingerprint fingerprint = entry->status.fingerprint;
    if (const auto found = stored_streams_.find(fingerprint); found != stored_streams_.end())
      return found->second;
    const auto record = context_.store.load_record(fingerprint);
    if (!record) return make_query_error(ErrorCode::not_found, id);
    if (stored_streams_.size() == kMaxCachedStreamCount) stored_streams_.clear();
    return trust_.verify_issuer(record->certificate)
        .and_then(
            [&](const CertificatePtr& signer) { return verify_stream(record->packet, signer); })
        .map([&](const StreamPtr& stream) { return stored_streams_[fingerprint] = stream; });
  }

  bool has_valid_key(const Stream& stream) const override {
    return !trust_.is_revoked(stream.publisher->public_key.get_id()) &&
           stream.publisher->not_after >= trust_.get_site_time();
  }

  Result<StreamPtr> find_longest_prefix(const ndn::Name& name) const override {
    for (std::size_t size = get_content_name(name).size(); size > 0; --size) {
      const StreamEntry* latest = store_.get_index().find_latest(name.get_prefix(size));
      if (latest) return find_stream(latest->id);
    }
    return make_query_error(is_ready() ? ErrorCode::not_found : ErrorCode::not_ready, name);
  }

  std::uint64_t get_highest_version(const ndn::Name& name) const override {
    return store_.get_index().get_highest_version(name);
  }

  std::optional<HeadVersion> find_head(const ndn::Name& name) const override {
    const StreamEntry* head = store_.get_index().find_head(name);
    if (!head) return std::nullopt;
    const Revision& revision = head->get_revision();
    return HeadVersion{head->version,
                       store_.get_ages().get_age(head->revisions.front().provenance.fingerprint),
                       head->status.state != VersionState::active ||
                           (revision.kind == StreamKind::live &&
                            (revision.segment_count || head->status.get_end() != kAnySegment))};
  }

  std::vector<NameHistory> list_history(const HistoryQuery& query) const override {
    return store_.get_index().list_history(query);
  }

  bool is_version_withdrawn(const ndn::Name& name, std::uint64_t version) const override {
    return store_.get_index().is_version_withdrawn(name, version);
  }

  Generations get_generations() const override { return store_.get_index().get_generations(); }

  std::optional<Fingerprint> find_time_setting(SiteTime min_time) const override {
    const auto settings = store_.get_index().get_site_times().get_entries();
    const auto first = std::ranges::find_if(
        settings, [&](const auto& entry) { return entry.first.time >= min_time; });
    return first == settings.end() ? std::nullopt : std::optional(first->second);
  }

  std::optional<UnfinishedFeed> find_unfinished_feed(StreamId id) const override {
    return store_.get_index().find_unfinished_feed(id);
  }

  std::vector<StreamId> list_unfinished_feeds() const override {
    return store_.get_index().list_unfinished_feeds();
  }

  std::vector<StreamId> list_feeds() const override { return store_.get_index().list_feeds(); }

  SegmentNumber get_accounted_count(StreamId id) const override {
    return store_.get_index().get_accounted_count(id);
  }

  Result<Buffer> load_first_revision(StreamId id) const override {
    const auto record = context_.store.load_first_revision(id);
    if (!record) return make_query_error(ErrorCode::not_ready, id);
    return record->packet;
  }

  bool is_segment_erased(SegmentKey key) const override {
    return get_custody_state(key) == CustodyState::erased &&
           !store_.get_index().is_kept_by_cut(key);
  }

  std::vector<SegmentKeyRange> list_erased_ranges(StreamId id) const override {
    return store_.get_index().list_erased_ranges(id);
  }

  std::optional<StreamId> find_cut_source(StreamId id) const override {
    const StreamEntry* entry = store_.get_index().find_stream(id);
    if (!entry || entry->get_revision().ancestors.empty()) return std::nullopt;
    return entry->get_revision().ancestors.front();
  }

  SegmentNumber get_first_segment(StreamId id) const override {
    const StreamEntry* entry = store_.get_index().find_stream(id);
    return entry ? entry->status.first_segment : 0;
  }

  bool is_segment_expired(SegmentKey key) const override {
    return store_.get_index().is_segment_expired(key);
  }

  CustodyState get_custody_state(SegmentKey key) const override {
    return store_.get_custody_state(key);
  }

  Duration get_time_since_custody(SegmentKey key) const override {
    return store_.get_index().get_time_since_custody(key);
  }

  void add_age_listener(std::function<void()> listener) override {
    store_.get_listeners().on_age_corrected.push_back(std::move(listener));
  }

  bool is_stream_known(StreamId id) const override {
    return store_.get_index().find_stream(id) != nullptr;
  }

  bool has_site_records() const override { return store_.has_site_records(); }

  std::uint64_t get_record_set_hash() const override {
    return context_.get_fingerprints().get_sum();
  }

  std::vector<std::uint64_t> list_arrival_hashes(const ArrivalCutoff& cutoff) const override {
    return store_.get_index().list_arrival_hashes(cutoff);
  }

  bool can_accept_phone_records() const override { return !store_.may_have_evicted_streams(); }

  OperationHandle sync_records(Callback<> on_synced) override {
    return store_.get_archive().sync_records(std::move(on_synced));
  }

  void add_removal_listener(std::function<void(StreamId)> listener) override {
    store_.get_listeners().on_removal.push_back(std::move(listener));
  }

  void add_description_listener(std::function<void(const StreamDescription&)> listener) override {
    store_.get_listeners().on_description.push_back(std::move(listener));
  }

  void add_stream_listener(std::function<void(const StreamPtr&)> listener) override {
    store_.get_listeners().on_stream.push_back(std::move(listener));
  }

  void add_custody_listener(std::function<void(StreamId)> listener) override {
    store_.get_listeners().on_custody_change.push_back(std::move(listener));
  }

  std::vector<Announcement> list_announcements() const override {
    return store_.get_index().get_announcements().list_announcements(trust_);
  }

  void set_announcement_listener(std::function<void()> listener) override {
    store_.get_listeners().on_announcements_changed = std::move(listener);
  }

  std::vector<ShowDocument> list_show_documents(ShowKind kind) const override {
    if (store_.get_role() == NodeRole::phone) return {};
    return store_.get_index().get_show_table().list_documents(kind, trust_, store_.get_ages());
  }

  void set_show_listener(std::function<void()> listener) override {
    store_.get_listeners().on_show_changed = std::move(listener);
  }

 protected:
  virtual Resolver& get_resolver() = 0;
  const Context& get_context() const { return context_; }

 private:
  OperationHandle resolve_query(Query query, Duration timeout, Callback<StreamPtr> on_done) {
    return get_resolver().start_lookup(
        std::move(query), timeout, /*is_proxied=*/false,
        [on_done = std::move(on_done)](const Result<CatalogPage>& result) {
          on_done(result.map([](const CatalogPage& page) { return page.streams.front(); }));
        });
  }

  TrustStore& trust_;
  RecordStore store_;
  Context context_;
  /// The results of find_stored_stream() that differ from those of find_stream().
  mutable std::map<Fingerprint, StreamPtr> stored_streams_;
};

class ReplicaDirectory final : public DirectoryBase {
 public:
  ReplicaDirectory(Environment& environment, MessageLink& link, NeighborView& neighbors,
                   const RouteView& routes, TrustStore& trust, NodeRole role,
                   SiteTime node_not_after)
      : DirectoryBase(environment, link, neighbors, trust, role, node_not_after),
        replica_(get_context(), [&routes] { return routes.list_routes().size() + 1; }),
        resolver_(get_context(), replica_, trust.get_site_certificate()->prefix) {
    get_context().set_handler<QueryReply>(std::bind_front(&Resolver::on_reply, &resolver_));
  }

  Result<StreamPtr> find_stream(StreamId id) const override {
    if (!readiness_.is_fresh(id)) return make_query_error(ErrorCode::not_ready, id);
    return DirectoryBase::find_stream(id);
  }

  void set_coverage_source(const CoverageSource& source) override {
    resolver_.set_coverage_source(source);
  }

  Error qualify_lookup_error(const ndn::Name& name, Error error) const override {
    if (error.code != ErrorCode::not_found || !resolver_.may_be_on_unseen_pole(name)) return error;
    return {ErrorCode::not_ready, name.to_uri() + " may be on a pole that has not been seen"};
  }

  bool is_ready() const override { return readiness_.is_ready(); }
  bool includes_record_set(std::uint64_t hash) const override {
    return replica_.includes_record_set(hash);
  }
  bool is_record_held(const Buffer& record) const override {
    return replica_.is_record_held(record);
  }

  Result<> publish_record(const Buffer& record, const Buffer& certificate) override {
    return get_context().store.add_record({record, certificate}).map([&](bool is_new) {
      if (is_new) replica_.publish_record({record, certificate});
    });
  }

  Result<> publish_offered_record(const Buffer& record, const Buffer& certificate) override {
    return get_context().store.add_offered_record({record, certificate}).map([&](bool is_new) {
      if (is_new) replica_.publish_record({record, certificate});
    });
  }

 private:
  Resolver& get_resolver() override { return resolver_; }

  Replica replica_;
  Readiness& readiness_ = replica_.get_readiness();
  ReplicaResolver resolver_;
  PoleResponder responder_{get_context(), readiness_, resolver_};
};

class PhoneDirectory final : public DirectoryBase {
 public:
  PhoneDirectory(Environment& environment, MessageLink& link, NeighborView& neighbors,
                 TrustStore& trust, bool is_sharing)
      : DirectoryBase(environment, link, neighbors, trust, NodeRole::phone, SiteTime::max()) {
    if (is_sharing) responder_.emplace(get_context(), resolver_);
    get_context().set_handler<QueryReply>([this](Neighbor sender, const QueryReply& reply) {
      if (responder_) responder_->on_reply_overheard(sender, reply.nonce);
      resolver_.on_reply(sender, reply);
    });
  }

  OperationHandle resolve_name(const ndn::Name& name, Duration timeout,
                               Callback<StreamPtr> on_done) override {
    return DirectoryBase::resolve_name(
        name, timeout, [this, name, on_done = std::move(on_done)](const Result<StreamPtr>& stream) {
          // A phone that gets no answer goes on with what it holds.
          if (const auto version = stream ? (*stream)->version : parse_version(name))
            record_validation(compute_stream_id(get_content_name(name), *version));
          on_done(stream);
        });
  }

  bool needs_revalidation(StreamId id) const override {
    const auto found = validation_ends_.find(id);
    return found == validation_ends_.end() || found->second <= get_context().environment.now();
  }

  bool is_ready() const override { return true; }
  bool includes_record_set(std::uint64_t /*hash*/) const override { return false; }
  SegmentNumber get_first_segment(StreamId id) const override {
    return std::max(DirectoryBase::get_first_segment(id), resolver_.get_reported_first_segment(id));
  }
  /// Another phone could replay one that has been cleared.
  std::vector<Announcement> list_announcements() const override { return {}; }

  Result<> publish_record(const Buffer& /*record*/, const Buffer& /*certificate*/) override {
    return make_error(ErrorCode::unauthorized,
                      "a phone cannot publish records; connect to a relay or a publisher");
  }

 private:
  Resolver& get_resolver() override { return resolver_; }

  void record_validation(StreamId id) {
    constexpr Duration kValidationLifetime = 30s;
    const TimePoint now = get_context().environment.now();
    std::erase_if(validation_ends_, [&](const auto& item) { return item.second <= now; });
    if (is_stream_known(id)) validation_ends_[id] = now + kValidationLifetime;
  }

  std::map<StreamId, TimePoint> validation_ends_;
  PhoneResolver resolver_{get_context()};
  std::optional<PhoneResponder> responder_;
};

}  // namespace
}  // namespace directory

SegmentNumber Directory::get_playback_start(const Stream& stream) const {
  constexpr std::int64_t kMarginSegmentCount = 3;
  const SegmentNumber first_segment = get_first_segment(stream.id);
  if (first_segment == 0) return 0;
  return std::min<std::int64_t>(first_segment + kMarginSegmentCount,
                                std::max(stream.segment_count.value_or(kAnySegment), 1U) - 1);
}

ShowDocument find_site_document(const Directory& directory, ShowKind kind) {
  const std::vector<ShowDocument> documents = directory.list_show_documents(kind);
  return documents.empty() ? ShowDocument{} : documents.front();
}

std::unique_ptr<Directory> create_directory(Environment& environment, MessageLink& link,
                                            Router& router, TrustStore& trust, NodeRole role,
                                            bool is_sharing, SiteTime node_not_after) {
  if (role == NodeRole::phone) {
    return std::make_unique<directory::PhoneDirectory>(environment, link, router, trust,
                                                       is_sharing);
  }
  return std::make_unique<directory::ReplicaDirectory>(environment, link, router, router, trust,
                                                       role, node_not_after);
}

}  // namespace ridgecast
