// Reads JSON text in place. The json type keeps its text, so its operators return parts of it unchanged.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tusker::sql {

// In jsonb's sort order. The values are stored.
enum class JsonKind : uint8_t { kNull, kString, kNumber, kFalse, kTrue, kArray, kObject };

inline constexpr int kMaxJsonDepth = 1000;

// Every method throws 22P02 on invalid JSON, and 54001 beyond kMaxJsonDepth.
class JsonScanner {
 public:
  explicit JsonScanner(std::string_view text) : rest_(text) {}

  // Of the next value.
  JsonKind PeekKind();
  // Consumes the next value and returns its text.
  std::string_view ReadValue();
  // Consumes a string and returns its content, which points into the text or into `buffer`.
  std::string_view ReadString(std::string& buffer);

  // Consumes the opening bracket or brace, and returns whether a member follows. Read that member's key, if
  // it has one, and its value. Then ContinueContainer consumes a comma and returns true, or the end.
  bool EnterContainer();
  bool ContinueContainer(JsonKind kind);
  // Like ReadString, and consumes the colon.
  std::string_view ReadKey(std::string& buffer);

  void ExpectEnd();

 private:
  [[noreturn]] void Fail(std::string_view expected) const;
  bool Consume(char expected);
  void SkipWhiteSpace();
  void SkipNumber();
  // Returns the text between the quotes.
  std::string_view SkipString();

  std::string_view rest_;
  int depth_ = 0;
};

void ValidateJson(std::string_view text);

// Appends `text` in quotes, with escapes.
void AppendJsonString(std::string_view text, std::string& output);

// "object", "array", "string", "number", "boolean" or "null".
std::string_view GetJsonKindName(JsonKind kind);

}  // namespace tusker::sql
