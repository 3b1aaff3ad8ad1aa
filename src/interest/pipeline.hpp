#pragma once

#include "interest/content_source.hpp"
#include "interest/data_cache.hpp"
#include "interest/face_table.hpp"
#include "interest/nonce_table.hpp"
#include "interest/pending_table.hpp"
#include "interest/rib_manager.hpp"

namespace ridgecast::interest {

/// The forwarding stages for Interests, Data and Nacks.
class Pipeline final : public InterestPlane {
 public:
  explicit Pipeline(const InterestContext& context);

  std::unique_ptr<ApplicationFace> open_face(FaceScope scope, PacketSender send_packet,
                                             std::optional<std::size_t> client) override;
  void on_frame_received(Neighbor sender, const Frame& frame) override {
    on_incoming_frame(sender, frame);
  }
  void set_neighbor_service(NeighborService service) override { service_ = std::move(service); }

 private:
  using NackReason = ndn::lp::NackReason;
  class Connection;
  struct UnverifiedData {
    Endpoint source;
    ndn::Data data;
  };

  // pipeline.cpp
  void on_incoming_frame(const Endpoint& source, const Frame& frame);
  bool is_for_service(const Endpoint& source, const ndn::Name& name) const;
  void on_face_closed(Application application);
  void count_drop(std::string_view counter) { context_.environment.counters.increment(counter); }

  // interest_stages.cpp
  void on_incoming_interest(const Endpoint& source, ndn::Interest interest, ByteSpan pit_token);
  bool is_in_scope(const Endpoint& source, const ndn::Interest& interest) const;
  Buffer find_answer(const Endpoint& source, const ndn::Interest& interest);
  /// Returns the reason if it refuses `interest`.
  std::optional<NackReason> on_cache_miss(const Endpoint& source, const ndn::Interest& interest,
                                          ByteSpan pit_token);
  void on_interest_pending(const PendingTable::Insertion& insertion, const ndn::Interest& interest);
  void on_lookup_done(const LookupPtr& lookup);
  void on_lookup_result(PendingEntry& entry, const Result<Buffer>& packet);
  void forward_interest(PendingEntry& entry, Downstream& requester);
  std::optional<Neighbor> select_neighbor(const PendingEntry& entry, const Endpoint& requester);
  void on_incoming_nack(const Endpoint& source, const ndn::Interest& interest, NackReason reason);
  void reject_entry(PendingEntry& entry, NackReason reason);

  // data_stages.cpp
  void on_incoming_data(const Endpoint& source, const ndn::Data& data);
  /// Returns false if some requester is left waiting because `data` could not be verified.
  bool deliver_data(const Endpoint& source, const ndn::Data& data);
  /// Processes on one host may exchange unverified Data. Returns false if another requester
  /// remains.
  bool deliver_on_host(std::span<PendingEntry* const> entries, const Buffer& packet);
  bool is_authentic(const ndn::Data& data);
  CertificatePtr find_signer(const ndn::Data& data) const;
  /// If the signer of `data` is unknown, keeps `data` and asks `source` for the certificate.
  void request_certificate(const Endpoint& source, const ndn::Data& data);
  /// Delivers the packets that wait for the certificate in `data`.
  void accept_certificate(const ndn::Data& data);
  void satisfy_entry(PendingEntry& entry, const Buffer& packet);

  InterestContext context_;
  FaceTable faces_;
  PrefixTable prefixes_;
  RibManager rib_manager_;
  ContentSource content_;
  DataCache cache_;
  NonceTable nonces_;
  PendingTable pending_;
  std::vector<UnverifiedData> awaiting_certificate_;
  std::optional<NeighborService> service_;
};

}  // namespace ridgecast::interest
