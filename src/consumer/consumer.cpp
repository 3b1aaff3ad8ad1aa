#include <boost/circular_buffer.hpp>

#include "consumer/replaced_feed_lookup.hpp"
#include "consumer/session.hpp"

namespace ridgecast {
namespace {

constexpr std::size_t kMaxPolicyCount = 64;

/// Wraps one client request, and reports its start and its end to the observer.
class ObservedRequest final : public Operation {
 public:
  ObservedRequest(Environment& environment, std::uint64_t id, Duration timeout)
      : environment_(environment), id_(id) {
    environment.observer.on_request_started(id, environment.now() + timeout);
  }
  ~ObservedRequest() override { report_end(RequestOutcome::cancelled); }

  template <typename Value>
  Callback<Value> wrap_callback(Callback<Value> on_done) {
    return [this, on_done = std::move(on_done)](Result<Value> result) {
      const bool has_timed_out = !result && result.error().code == ErrorCode::timeout;
      report_end(result          ? RequestOutcome::data
                 : has_timed_out ? RequestOutcome::timeout
                                 : RequestOutcome::refusal);
      Callback<Value>{on_done}(std::move(result));
    };
  }

  /// Ends the request with `error`, from a timer.
  template <typename Value>
  void refuse_later(Callback<Value> on_done, Error error) {
    refusal_timer_.emplace(environment_.scheduler,
                           [on_done = wrap_callback(std::move(on_done)), error = std::move(error)] {
                             on_done(tl::unexpected(error));
                           });
    refusal_timer_->start_after(0s);
  }

  /// The lookup that precedes `operation` while the directory is catching up.
  OperationHandle lookup;
  OperationHandle operation;

 private:
  void report_end(RequestOutcome outcome) {
    if (!std::exchange(has_ended_, true)) environment_.observer.on_request_ended(id_, outcome);
  }

  Environment& environment_;
  std::uint64_t id_;
  bool has_ended_ = false;
  std::optional<Timer> refusal_timer_;
};

class MeshConsumer final : public Consumer {
 public:
  explicit MeshConsumer(ConsumerContext context) : context_(std::move(context)) {}

  OperationHandle start_session(const ndn::Name& name, SessionObserver& observer) override {
    return std::make_unique<Session>(context_, *this, name, observer, stopped_viewers_);
  }

  OperationHandle resolve_name(const ndn::Name& name, Duration timeout,
                               Callback<StreamPtr> on_done) override {
    auto request = start_request(timeout);
    request->operation =
        context_.directory.resolve_name(name, timeout, request->wrap_callback(std::move(on_done)));
    return request;
  }

  OperationHandle measure_replaced_feed(StreamPtr stream,
                                        std::function<void(const StreamPtr&)> on_done) override {
    return std::make_unique<ReplacedFeedLookup>(context_, std::move(stream), std::move(on_done));
  }

  OperationHandle fetch_segment(FetchRequest fetch, Callback<Segment> on_done) override {
    auto request = start_request(fetch.timeout);
    if (fetch.purpose == Purpose::playback && find_policy(fetch.stream->id) != nullptr) {
      on_done = report_to_policy(fetch, std::move(on_done));
    }
    const Result<StreamPtr> found = context_.directory.find_stream(fetch.stream->id);
    if (found || found.error().code != ErrorCode::not_ready) {
      start_fetch(*request, std::move(fetch), found, std::move(on_done));
      return request;
    }
    // The caller's record may be from before a pause, in which the stream was withdrawn.
    const TimePoint deadline = context_.environment.now() + fetch.timeout;
    request->lookup = context_.directory.resolve_stream(
        fetch.stream->id, fetch.timeout,
        [this, &request = *request, fetch, deadline,
         on_done](const Result<StreamPtr>& stream) mutable {
          if (!stream) return request.refuse_later(on_done, stream.error());
          fetch.timeout = std::max(deadline - context_.environment.now(), 0us);
          start_fetch(request, fetch, stream, on_done);
        });
    return request;
  }

  OperationHandle find_live_edge(StreamPtr stream, Duration timeout,
                                 Callback<SegmentNumber> on_done) override {
    auto request = start_request(timeout);
    request->operation = context_.transport.find_live_edge(
        std::move(stream), timeout, request->wrap_callback(std::move(on_done)));
    return request;
  }

  unsigned choose_layer_count(const StreamPtr& stream) override {
    if (find_policy(stream->id) == nullptr) {
      policies_.push_back({stream->id, context_.create_layer_policy(context_.environment, stream)});
    }
    LayerPolicy& policy = *find_policy(stream->id);
    return policy.choose_layer_count(context_.transport.get_layer_ceiling(*stream),
                                     policy.get_request_lead());
  }

 private:
  /// Also caps `timeout`.
  std::unique_ptr<ObservedRequest> start_request(Duration& timeout) {
    timeout = std::min(timeout, kMaxRequestLifetime);
    return std::make_unique<ObservedRequest>(context_.environment, next_request_id_++, timeout);
  }

  void start_fetch(ObservedRequest& request, FetchRequest fetch, const Result<StreamPtr>& current,
                   Callback<Segment> on_done) const {
    if (const Result<> mapped = map_to_source(fetch, current); !mapped)
      return request.refuse_later(std::move(on_done), mapped.error());
    context_.environment.observer.on_layers_requested({fetch.stream->id, fetch.segment},
                                                      fetch.layer_count);
    fetch.is_interactive = fetch.purpose == Purpose::transfer;
    request.operation = context_.transport.fetch_segment(std::move(fetch),
                                                         request.wrap_callback(std::move(on_done)));
  }

  /// Checks that the segment exists and may be served, and points `fetch` at a cut's source.
  /// `current` is the directory's record, whose length may differ from that of the caller's.
  Result<> map_to_source(FetchRequest& fetch, const Result<StreamPtr>& current) const {
    if (!current && current.error().code == ErrorCode::withdrawn)
      return tl::unexpected(current.error());
    const StreamPtr stream = fetch.stream = current.value_or(fetch.stream);
    if (!stream->can_have_segment(fetch.segment)) {
      return make_error(stream->is_length_estimated ? ErrorCode::not_ready : ErrorCode::not_found,
                        stream->name.to_uri() + " has no segment " + std::to_string(fetch.segment));
    }
    if (context_.directory.is_segment_expired({stream->id, fetch.segment})) {
      return make_error(ErrorCode::withdrawn, "segment " + std::to_string(fetch.segment) + " of " +
                                                  stream->name.to_uri() + " has expired");
    }
    if (!stream->cut) return {};
    const Result<StreamPtr> source = context_.directory.find_stream(stream->cut->source);
    if (!source) return tl::unexpected(source.error());
    fetch.stream = *source;
    fetch.segment += stream->cut->first_segment;
    if (!fetch.stream->can_serve_segment(fetch.segment)) {
      return make_error(ErrorCode::withdrawn,
                        "the source of " + stream->name.to_uri() + " ends before this segment");
    }
    return {};
  }

  LayerPolicy* find_policy(StreamId stream) const {
    const auto found = std::ranges::find(policies_, stream, &StreamPolicy::stream);
    return found == policies_.end() ? nullptr : found->policy.get();
  }

  Callback<Segment> report_to_policy(const FetchRequest& fetch, Callback<Segment> on_done) {
    return [this, fetch, started_at = context_.environment.now(),
            on_done = std::move(on_done)](Result<Segment> result) {
      if (LayerPolicy* policy = find_policy(fetch.stream->id)) {
        policy->record_fetch(
            create_fetch_report(fetch, result, context_.environment.now() - started_at));
      }
      on_done(std::move(result));
    };
  }

  struct StreamPolicy {
    StreamId stream{};
    std::shared_ptr<LayerPolicy> policy;
  };

  ConsumerContext context_;
  std::uint64_t next_request_id_ = 0;
  StoppedViewers stopped_viewers_;
  /// For clients that fetch segment by segment; each session has a policy of its own.
  boost::circular_buffer_space_optimized<StreamPolicy> policies_{kMaxPolicyCount};
};

}  // namespace

std::unique_ptr<Consumer> create_consumer(ConsumerContext context) {
  return std::make_unique<MeshConsumer>(std::move(context));
}

}  // namespace ridgecast
