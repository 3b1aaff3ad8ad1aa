#include "runtime/hostapd_client.hpp"

#include <gtest/gtest.h>

namespace ridgecast {
namespace {

TEST(HostapdClientTest, TransitionRequestRanksItsCandidates) {
  const AccessPoint candidates[] = {{{2, 0, 0, 0, 0, 10}, 100}, {{2, 0, 0, 0, 0, 11}, 6}};
  EXPECT_EQ(format_transition_request(LinkAddress{0x001122fffe334455}, candidates),
            "BSS_TM_REQ 02:11:22:33:44:55 pref=1 abridged=1"
            " neighbor=02:00:00:00:00:0a,7,121,100,7,0301ff"
            " neighbor=02:00:00:00:00:0b,7,81,6,7,0301fe");
}

}  // namespace
}  // namespace ridgecast
