#include "runtime/shell_script.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

namespace handoff::worker {
namespace {

constexpr int kMaxDepth = 64;
constexpr size_t kNone = std::string_view::npos;

bool is_word_character(char character) { return absl::ascii_isalnum(character) || character == '_'; }

// Returns the reserved word that closes the compound command that `word` opens, or "".
std::string_view get_closing_word(std::string_view word) {
  if (word == "while" || word == "until" || word == "for" || word == "select") return "done";
  return word == "{" ? "}" : word == "if" ? "fi" : word == "case" ? "esac" : "";
}

class Parser {
 public:
  explicit Parser(std::string_view text) : text_(text) {}

  std::optional<ShellScript> parse_script() {
    parse_commands("");
    return has_failed_ ? std::nullopt : std::optional(std::move(script_));
  }

 private:
  struct HereDocument {
    std::string delimiter;
    bool strips_tabs = false;
  };

  bool is_at_end() const { return offset_ >= text_.size(); }
  bool is_at_any_of(std::string_view characters) const {
    return !is_at_end() && characters.find(text_[offset_]) != kNone;
  }
  bool consume_text(std::string_view expected) {
    if (is_at_end() || !text_.substr(offset_).starts_with(expected)) return false;
    offset_ += expected.size();
    return true;
  }
  void reject_script() {
    has_failed_ = true;
    offset_ = text_.size();
  }

  std::string_view read_line() {
    const size_t begin = std::exchange(offset_, std::min(text_.find('\n', offset_), text_.size()));
    return text_.substr(begin, offset_ - begin);
  }

  void skip_blanks() {
    while (consume_text(" ") || consume_text("\t") || consume_text("\\\n")) {
    }
    if (is_at_any_of("#")) read_line();
  }

  // Also consumes the here-documents that the line has announced.
  bool consume_newline() {
    if (!consume_text("\n")) return false;
    for (const HereDocument& document : std::exchange(here_documents_, {})) {
      while (!is_at_end()) {
        std::string_view line = read_line();
        consume_text("\n");
        while (document.strips_tabs && line.starts_with('\t')) line.remove_prefix(1);
        if (line == document.delimiter) break;
      }
    }
    return true;
  }

  // Skips to after `closer`. Quotes and expansions nest if they start with one of `nested_starts`.
  void skip_enclosed(std::string_view closer, std::string_view nested_starts) {
    if (++depth_ > kMaxDepth) reject_script();
    while (!consume_text(closer)) {
      if (is_at_end()) return reject_script();
      if (is_at_any_of(nested_starts)) {
        skip_word_part(closer == "\"");
      } else {
        ++offset_;
      }
    }
    --depth_;
  }

  void skip_word_part(bool is_quoted) {
    if (consume_text("\\")) {
      offset_ += !is_at_end();
    } else if (consume_text("'")) {
      skip_enclosed("'", "");
    } else if (!is_quoted && consume_text("$'")) {
      skip_enclosed("'", "\\");
    } else if (consume_text("\"")) {
      skip_enclosed("\"", "\\$`");
    } else if (consume_text("`")) {
      skip_enclosed("`", "\\");
    } else if (consume_text("${")) {
      skip_enclosed("}", "\\$`\"'");
    } else if (consume_text("$[")) {
      skip_enclosed("]", "$");
    } else if (consume_text("$((")) {
      skip_arithmetic();
    } else if (consume_text("$(")) {
      ++capture_depth_;
      parse_commands(")");
      --capture_depth_;
    } else if (consume_text("(")) {
      skip_enclosed(")", "\\$`\"'(");
    } else {
      ++offset_;
    }
  }

  void skip_arithmetic() {
    skip_enclosed(")", "\\$`\"'(");
    if (!consume_text(")")) reject_script();
  }

  std::string_view read_word() {
    skip_blanks();
    const size_t begin = offset_;
    // A parenthesis continues the word in an array assignment and in an extended pattern.
    const auto continues_word = [&] {
      return is_at_any_of("(") && offset_ > begin && std::string_view("=@*+?").find(text_[offset_ - 1]) != kNone;
    };
    while (!is_at_end() && (!is_at_any_of(" \t\n;&|()<>") || continues_word())) skip_word_part(false);
    return text_.substr(begin, offset_ - begin);
  }

  void skip_through_word(std::string_view last_word) {
    for (std::string_view word; (word = read_word()) != last_word; offset_ += word.empty()) {
      if (is_at_end()) return reject_script();
    }
  }

  // Stops before `esac`.
  void skip_case_patterns() {
    do skip_blanks();
    while (consume_newline());
    const size_t begin = offset_;
    if (read_word() == "esac") {
      offset_ = begin;
      return;
    }
    offset_ = begin;
    consume_text("(");
    do {
      read_word();
      skip_blanks();
    } while (consume_text("|"));
    if (!consume_text(")")) reject_script();
  }

  void add_job(size_t begin, size_t end, bool is_substitution, bool has_operator) {
    if (has_failed_) return;
    script_.jobs.push_back(
        {text_.substr(begin, end - begin), is_substitution, depth_ > 1, has_operator, capture_depth_ > 0});
  }

  bool parse_redirection() {
    if (consume_text(">(")) {
      const size_t begin = offset_;
      parse_commands(")");
      add_job(begin, offset_ - 1, /*is_substitution=*/true, /*has_operator=*/false);
    } else if (consume_text("<(")) {
      parse_commands(")");
    } else if (consume_text("<<")) {
      if (consume_text("<")) return true;
      const bool strips_tabs = consume_text("-");
      std::string delimiter(read_word());
      for (const char quote : {'\'', '"', '\\'}) std::erase(delimiter, quote);
      here_documents_.push_back({delimiter, strips_tabs});
    } else {
      return std::ranges::any_of(std::initializer_list<std::string_view>{"&>", ">&", "<&", ">|", ">", "<"},
                                 [this](std::string_view text) { return consume_text(text); });
    }
    return true;
  }

  // Parses the rest of the construct that `word` opens. Returns whether a reserved word may follow.
  bool parse_after_first_word(std::string_view word) {
    if (word == "for" || word == "select" || word == "function" || word == "case") read_word();
    if (word == "coproc") reject_script();
    if (word == "[[") skip_through_word("]]");
    if (word == "case") {
      skip_through_word("in");
      skip_case_patterns();
    }
    const std::string_view closer = get_closing_word(word);
    if (!closer.empty()) parse_commands(closer);
    return !closer.empty() || word == "[[" || word == "function" || word == "!" || word == "time" || word == "-p";
  }

  // Parses lists through `closer`, which is ")", a reserved word, or "" for the end of the script.
  void parse_commands(std::string_view closer) {
    if (++depth_ > kMaxDepth) reject_script();
    size_t list_begin = kNone;
    size_t token_begin = 0;
    bool is_first_word = true;
    bool has_operator = false;
    bool needs_operand = false;  // After `|`, `&&` or `||`, a newline does not end the list.
    const auto end_list = [&] {
      if (closer.empty() && list_begin != kNone) {
        script_.statements.push_back(text_.substr(list_begin, token_begin - list_begin));
      }
      list_begin = kNone;
      has_operator = false;
      is_first_word = true;
    };
    for (;;) {
      skip_blanks();
      token_begin = offset_;
      if (is_at_end() || consume_text(")")) {
        if (closer != text_.substr(token_begin, 1)) reject_script();
        break;
      }
      if (consume_newline()) {
        if (!needs_operand) end_list();
      } else if (consume_text("&&") || consume_text("||") || consume_text("|&") || consume_text("|")) {
        has_operator = needs_operand = is_first_word = true;
      } else if (consume_text(";;&") || consume_text(";;") || consume_text(";&")) {
        end_list();
        skip_case_patterns();
      } else if (consume_text(";")) {
        end_list();
      } else if (!text_.substr(offset_).starts_with("&>") && consume_text("&")) {
        if (list_begin == kNone) reject_script();
        add_job(list_begin, token_begin, /*is_substitution=*/false, has_operator);
        end_list();
      } else {
        needs_operand = false;
        list_begin = std::min(list_begin, token_begin);
        if (consume_text("(")) {
          consume_text("(") ? skip_arithmetic() : parse_commands(")");
          is_first_word = true;
        } else if (parse_redirection()) {
          is_first_word = false;
        } else if (const std::string_view word = read_word(); is_first_word) {
          if (word == closer) break;
          if (word == "}" || word == "fi" || word == "done" || word == "esac") reject_script();
          is_first_word = parse_after_first_word(word);
          if (word == "then" || word == "else" || word == "elif" || word == "do") end_list();
        }
      }
    }
    end_list();
    --depth_;
  }

  const std::string_view text_;
  size_t offset_ = 0;
  int depth_ = 0;
  int capture_depth_ = 0;
  bool has_failed_ = false;
  std::vector<HereDocument> here_documents_;  // Their bodies start on the next line.
  ShellScript script_;
};

std::vector<std::string_view> split_words(std::string_view text) {
  std::vector<std::string_view> words;
  for (auto end = text.begin(); end != text.end();) {
    const auto begin = std::find_if(end, text.end(), is_word_character);
    end = std::find_if_not(begin, text.end(), is_word_character);
    if (begin != end) words.emplace_back(begin, end);
  }
  return words;
}

// Returns the names that the statement may define, with "" if it may define any.
std::vector<std::string_view> list_defined_names(std::string_view statement) {
  static const std::set<std::string_view> kBindingWords = {"for", "function", "mapfile", "read", "readarray"};
  static const std::set<std::string_view> kOpaqueWords = {"eval", "ln", "set", "source"};
  std::vector<std::string_view> names;
  bool is_binding = statement.starts_with("printf -v");
  for (const std::string_view word : split_words(statement)) {
    const std::string_view rest(word.end(), statement.end());
    const bool is_defined =
        rest.starts_with('=') || rest.starts_with("+=") || rest.starts_with("()") || rest.starts_with(" ()");
    if (is_binding || is_defined) names.push_back(word);
    if (kOpaqueWords.contains(word) || statement.starts_with(". ")) names.emplace_back();
    const bool ends_names = word == "in" || rest.starts_with(';') || rest.starts_with('\n') || rest.starts_with(" {");
    is_binding = kBindingWords.contains(word) || (is_binding && !is_defined && !ends_names);
  }
  return names;
}

}  // namespace

std::optional<ShellScript> parse_shell_script(std::string_view text) { return Parser(text).parse_script(); }

std::string expand_job_text(const ShellScript& script, const ShellJob& job) {
  std::map<std::string_view, std::set<size_t>> definitions;  // Indexes of statements, by name.
  for (size_t index = 0; index < script.statements.size(); ++index) {
    for (const std::string_view name : list_defined_names(script.statements[index])) definitions[name].insert(index);
  }
  std::string text(job.text);
  std::vector<std::string_view> pending_names = split_words(job.text);
  pending_names.emplace_back();
  std::set<size_t> added_indexes;
  while (!pending_names.empty()) {
    const std::set<size_t> indexes = std::exchange(definitions[pending_names.back()], {});
    pending_names.pop_back();
    for (const size_t index : indexes) {
      if (!added_indexes.insert(index).second) continue;
      text.append("\n").append(script.statements[index]);
      std::ranges::copy(split_words(script.statements[index]), std::back_inserter(pending_names));
    }
  }
  return text;
}

size_t find_word(std::string_view text, std::string_view word, size_t offset) {
  for (; (offset = text.find(word, offset)) != kNone; ++offset) {
    const size_t end = offset + word.size();
    const bool has_prefix = offset > 0 && is_word_character(text[offset - 1]);
    if (!has_prefix && (end == text.size() || !is_word_character(text[end]))) break;
  }
  return offset;
}

}  // namespace handoff::worker
