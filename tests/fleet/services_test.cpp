#include "fleet/services.hpp"

#include <gtest/gtest.h>

namespace ridgecast::fleet {
namespace {

TEST(ServicesTest, ThePlayerMustAnswerAtEveryAddressWhereItDid) {
  EXPECT_EQ(describe_lost_service({"::", 80}, {"::", 80}), "");
  EXPECT_EQ(describe_lost_service({"10.0.0.1", 80}, {"::", 80}), "");
  EXPECT_EQ(describe_lost_service({"10.0.0.1", 80}, {"0.0.0.0", 80}), "");
  EXPECT_EQ(describe_lost_service({"127.0.0.1", 0}, {"127.0.0.1", 8080}), "");
  EXPECT_EQ(describe_lost_service({}, {}), "");
  for (const Services& current : {Services{"127.0.0.1", 80}, {"0.0.0.0", 80}, {"::", 0}, {"", 80}})
    EXPECT_EQ(describe_lost_service({"::", 80}, current),
              "the player no longer answered at [::]:80");
  EXPECT_EQ(describe_lost_service({"::", 80, true}, {"::", 80, false}),
            "the player no longer answered over HTTPS");
}

TEST(ServicesTest, AnAccessRadioMustRunAgain) {
  const Services previous{.has_access_interface = true};
  EXPECT_EQ(describe_lost_service(previous, previous), "");
  EXPECT_EQ(describe_lost_service(previous, {}), "no access interface was running");
  EXPECT_EQ(describe_lost_service(previous, {.has_long_radar_check = true}),
            "no access interface was running");
}

}  // namespace
}  // namespace ridgecast::fleet
