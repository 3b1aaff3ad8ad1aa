#pragma once

#include "directory/context.hpp"

namespace ridgecast::directory {

/// Runs queries that may need a neighbour's answer. A subclass decides whom to ask and to believe.
class Resolver {
 public:
  explicit Resolver(const Context& context) : context_(context) {}
  virtual ~Resolver() = default;

  /// `is_proxied` is true for a query on behalf of a neighbour, which is never broadcast again.
  [[nodiscard]] OperationHandle start_lookup(Query query, Duration timeout, bool is_proxied,
                                             Callback<CatalogPage> on_done);
  void on_reply(Neighbor sender, const QueryReply& reply);

 protected:
  class Lookup final : public Operation {
   public:
    Lookup(Resolver& resolver, Query initial_query, Duration timeout, bool proxied,
           Callback<CatalogPage> on_done);
    ~Lookup() override;

    /// Reports `result`, after the streams of earlier replies. This may destroy the lookup.
    void finish_lookup(Result<CatalogPage> result);
    void fail_lookup(ErrorCode code) { finish_lookup(make_query_error(code, query)); }
    /// Finishes, or asks for the rest of a catalogue page that did not fit one reply.
    void accept_page(const CatalogPage& page);
    /// Schedules the next step, no later than the deadline.
    void schedule_step(Duration delay);
    /// Sends the query to a pole and schedules the next step, with exponential backoff.
    void ask_pole(Neighbor pole);

    Query query;
    const TimePoint started_at;
    const TimePoint deadline;
    const bool is_proxied;
    std::uint32_t nonce = 0;
    /// The requests to poles, and to phones, for the current part of the answer.
    unsigned pole_attempt_count = 0;
    unsigned phone_attempt_count = 0;
    /// The answer of an isolated or empty pole that lacks the record. It ends the lookup unless
    /// a phone has the record.
    std::optional<ErrorCode> pole_error;

   private:
    void assign_nonce();
    void release_nonce();
    void on_timer();

    Resolver& resolver_;
    Callback<CatalogPage> on_done_;
    std::vector<StreamPtr> earlier_streams_;
    std::vector<StreamId> earlier_offline_feeds_;
    /// The matches of the original query that the present one excludes.
    std::size_t excluded_count_ = 0;
    Timer timer_;
  };

  /// Finishes `lookup` or schedules its next step. It must finish if `is_expired` is true.
  virtual void advance_lookup(Lookup& lookup, bool is_expired) = 0;
  virtual void handle_reply(Lookup& lookup, Neighbor sender, const QueryReply& reply) = 0;

  /// Stores the records of `reply`, and returns its streams if they are a valid answer to `query`.
  std::optional<CatalogPage> verify_reply(const Query& query, Neighbor sender,
                                          const QueryReply& reply);
  void finish_locally(Lookup& lookup);
  const Context& get_context() const { return context_; }

 private:
  const Context& context_;
  std::map<std::uint32_t, Lookup*> lookups_;
};

}  // namespace ridgecast::directory
