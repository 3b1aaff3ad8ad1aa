#include <gmock/gmock.h>

#include "baselines/baselines.hpp"

namespace ridgecast {
namespace {

TEST(AblationTest, UnknownMechanismIsNamedWithTheChoices) {
  EXPECT_THAT(create_strategy("ridgecast-broadcast-fec").error().message,
              testing::HasSubstr("'fec'; expected one of: admission broadcast"));
  EXPECT_FALSE(create_strategy("ridgecast-").has_value());
}

}  // namespace
}  // namespace ridgecast
