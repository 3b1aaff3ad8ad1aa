#pragma once

#include "control/message.hpp"
#include "producer/part_writer.hpp"
#include "runtime/unix_server.hpp"

namespace ridgecast::control {

/// Further methods, by name. Each returns its result as the header of a Message, or throws.
using MethodTable = std::map<std::string, std::function<Message(const Message& request)>>;

/// Returns the server side of the control protocol.
UnixServer::Protocol make_control_protocol(Node& node, MethodTable extra_methods);

/// Runs the requests of one control connection, one at a time, and owns what they start.
class RequestHandler final : private SessionObserver {
 public:
  RequestHandler(Node& node, MethodTable extra_methods, ElementStream& stream);

  void handle_request(ByteSpan wire);

 private:
  void dispatch_request(Message& request);

  // The protocol's methods.
  void resolve_name(Message& request);
  void list_catalog(Message& request);
  void fetch_segment(Message& request);
  void find_live_edge(Message& request);
  void take_inventory(Message& request);
  void play_session(Message& request);
  void start_publication(Message& request);
  void select_version(Message& request);
  void append_part(Message& request);
  void append_segment(Message& request);
  void resend_segment(Message& request);
  void finish_publication(Message& request);
  void finish_interrupted_feed(Message& request);
  void get_publication_status(Message& request);
  void confirm_publication(Message& request);
  void publish_record(Message& request);
  void get_highest_version(Message& request);
  void list_history(Message& request);
  void get_generations(Message& request);
  void is_key_known(Message& request);
  void is_version_withdrawn(Message& request);
  void find_version_history(Message& request);
  void find_time_setting(Message& request);
  void get_site_document(Message& request);
  void list_announcements(Message& request);
  void get_first_segment(Message& request);
  void get_status(Message& request);
  void trace_name(Message& request);

  void on_stream_resolved(const StreamPtr& stream) override;
  void on_segment_ready(SegmentNumber number, const Segment& segment) override;
  void on_session_ended(const Result<>& result) override;
  void check_session();
  void renew_priority();

  /// Resolves the request's name, then calls `proceed` with the rest of the request's timeout.
  void resolve_requested_stream(const Message& request,
                                std::function<void(const StreamPtr&, Duration)> proceed);
  /// Throws Failure while the node catches up.
  Directory& get_ready_directory();
  Identity get_publisher(const Message& request) const;
  Producer& get_producer();
  Publication& get_publication();
  void send_message(const Json& header, std::span<const Bytes> attachments = {});
  void send_result(const Json& result = {}, std::span<const Bytes> attachments = {});
  void send_error(const Error& error);
  template <typename Value>
  Callback<Value> make_reply_callback();

  Node& node_;
  MethodTable extra_methods_;
  ElementStream& stream_;
  StreamPtr resolved_stream_;
  std::unique_ptr<Publication> publication_;
  /// Present if `publication_` was started with a `part_count` above 1.
  std::optional<PartWriter> part_writer_;
  std::map<StreamId, std::unique_ptr<Publication>> interrupted_feeds_;
  OperationHandle operation_;
  Timer session_timer_;
  bool has_session_priority_ = false;
  StreamId session_stream_{};
};

}  // namespace ridgecast::control
