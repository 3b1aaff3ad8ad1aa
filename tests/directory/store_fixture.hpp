#pragma once

#include <gmock/gmock.h>

#include "base/memory_storage.hpp"
#include "content/sample_site.hpp"
#include "directory/record_store.hpp"
#include "support/test_seed.hpp"

namespace ridgecast::directory {

/// A record store with its own disk and trust store.
struct StoreHost {
  explicit StoreHost(const Identity& site, NodeRole node_role = NodeRole::relay,
                     std::size_t index_limit = kMaxIndexBytes)
      : site_certificate(site.certificate), role(node_role), max_index_bytes(index_limit) {
    restart_store();
  }

  void flush_writes() { scheduler.run_until(scheduler.now() + 10s); }

  void restart_store() {
    store.reset();
    storage.simulate_power_loss();
    open_store();
  }

  void open_store() {
    store.emplace(environment, trust.emplace(site_certificate), role, SiteTime::max(),
                  max_index_bytes);
  }

  std::uint64_t get_root_hash() const {
    return store->get_index().get_fingerprints().get_root_hash();
  }

  CertificatePtr site_certificate;
  NodeRole role;
  std::size_t max_index_bytes;
  Scheduler scheduler;
  SeededRandom random{get_test_seed()};
  MemoryStorage storage{scheduler};
  NodeObserver observer;
  Environment environment{scheduler, random, storage, observer};
  std::optional<TrustStore> trust;
  std::optional<RecordStore> store;
};

class RecordStoreTest : public testing::Test, public SampleSite {
 protected:
  static StreamDescription describe_version(std::string_view uri, std::uint64_t version) {
    StreamDescription description = describe_clip(uri);
    description.version = version;
    return description;
  }

  static StreamId get_id(std::string_view uri, std::uint64_t version) {
    return compute_stream_id(parse_name(uri), version);
  }

  static StreamDescription describe_cut(std::string_view uri, StreamId source) {
    StreamDescription description = describe_version(uri, 1);
    description.cut = {source, 0};
    return description;
  }

  static SignedRecord sign_record(const StreamDescription& description, const Identity& signer) {
    return {sign_stream(description, signer).value()->packet, signer.certificate->packet};
  }

  static SignedRecord sign_record(const Withdrawal& withdrawal, const Identity& signer) {
    return {sign_withdrawal(withdrawal, signer).value(), signer.certificate->packet};
  }

  bool add_record(const SignedRecord& record) { return host.store->add_record(record).value(); }
  bool add_stream(const StreamDescription& description) {
    return add_record(sign_record(description, publisher));
  }
  void withdraw_name(std::string_view uri, std::uint64_t version) {
    add_record(sign_record(Withdrawal{parse_name(uri), version}, site));
  }
  void set_site_time(SiteTime offset, std::uint32_t generation = 0) {
    add_record({sign_site_time({generation, start_time + offset}, site).value()});
  }

  void revoke_key(const Identity& key, std::uint32_t generation = 0,
                  std::vector<KeptRecord> kept_records = {}) {
    add_record(
        {sign_revocation({key.get_id(), generation, std::move(kept_records)}, site).value()});
  }
  void run_for(Duration duration) { host.scheduler.run_until(host.scheduler.now() + duration); }

  const StreamStatus& get_status(std::string_view uri, std::uint64_t version = 1) {
    return host.store->get_index().find_stream(get_id(uri, version))->status;
  }
  std::uint64_t get_latest_version(std::string_view uri) {
    return host.store->answer_query(parse_name(uri)).value().streams.at(0)->version;
  }
  std::optional<ErrorCode> get_error(const Query& query) {
    const auto page = host.store->answer_query(query);
    return page ? std::nullopt : std::optional(page.error().code);
  }
  std::vector<std::string> list_names(const CatalogQuery& query) {
    std::vector<std::string> names;
    const CatalogPage page = host.store->answer_query(query).value();
    names.reserve(page.streams.size());
    for (const StreamPtr& stream : page.streams) names.push_back(stream->name.to_uri());
    return names;
  }

  SiteTime start_time = site.certificate->not_before;
  StoreHost host{site};
};

}  // namespace ridgecast::directory
