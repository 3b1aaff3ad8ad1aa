#pragma once

#include "control/json.hpp"
#include "directory/crew_scope.hpp"
#include "gateway/playout/playout_service.hpp"
#include "node/node.hpp"
#include "runtime/failure.hpp"

namespace ridgecast::gateway {

/// One authenticated request of an enrolled device. A Failure that an action or one of its steps
/// throws becomes the reply. Operations that it holds end with the connection.
class CrewCall {
 public:
  using Step = std::function<void()>;

  CrewCall(Node& own_node, PlayoutService& own_playout) : node(own_node), playout(own_playout) {}
  virtual ~CrewCall() = default;

  /// Returns the device's certificate with a temporary key. A packet that it signs is a draft for
  /// request_signature().
  virtual Identity get_draft_identity() = 0;
  /// Passes `draft` with the device's signature to `on_signed`.
  virtual void request_signature(const Buffer& draft, std::function<void(Buffer)> on_signed) = 0;
  virtual void hold_operation(OperationHandle operation) = 0;
  virtual void run_step(const Step& step) = 0;
  virtual void run_step_after(Duration delay, Step step) = 0;
  virtual void send_result(const Json& result) = 0;

  /// Returns a callback that runs `on_value` as a step, and replies with an error.
  template <typename Value>
  Callback<Value> continue_with(std::function<void(const Value&)> on_value) {
    return [this, on_value = std::move(on_value)](const Result<Value>& result) {
      run_step([&] { on_value(get_or_throw(result)); });
    };
  }

  /// Has the device sign `drafts` in turn, publishes them, and replies with `result` once they are
  /// on this node's disk.
  void publish_drafts(std::vector<Buffer> drafts, const Json& result);
  /// The same for a document that replaces the one in force.
  void publish_document(ShowKind kind, const ndn::Name& subject, ByteSpan content,
                        const Json& result);
  /// Returns the Unix time for a new record: the device's, since a pole's clock may be wrong,
  /// unless that is outside the credential's validity. Then it is the pole's.
  SiteTime choose_record_time() const;

  Node& node;
  PlayoutService& playout;
  CertificatePtr certificate;
  Json request;
  /// Absent unless the device may be on the access radio.
  std::optional<ViewerId> viewer;
};

struct CrewAction {
  std::string_view name;
  std::vector<CrewScope> scopes;
  void (*run)(CrewCall&);
};

std::vector<CrewAction> list_replay_actions();
std::vector<CrewAction> list_safety_actions();
std::vector<CrewAction> list_screen_actions();

}  // namespace ridgecast::gateway
