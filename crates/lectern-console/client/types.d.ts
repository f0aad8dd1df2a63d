// The fields of GET /api/state that the client reads. src/api/state.rs documents them.

type MediaKind = "audio" | "video" | "screen";

interface Countdown {
  id: number;
  action: "mute" | "release";
  cause: "presenter" | "idle";
  status: "pending" | "running" | "no_console" | "declined" | "complied";
}

interface OwnCountdown extends Countdown {
  remaining_ms: number;
}

interface SlotState {
  state: "held" | "free" | "unknown";
  holder: string | null;
  grant: string | null;
  sources: MediaKind[] | null;
  silence_ms: number | null;
  screen_stalled: boolean;
  presenter_requested: boolean;
  idle: boolean;
  sending_file: boolean;
  countdown: Countdown | null;
  description: string | null;
}

interface ScreenPosition {
  x: number;
  y: number;
}

interface FocusArea extends ScreenPosition {
  width: number;
  height: number;
  label: string | null;
}

interface Question {
  id: string;
  asker: string;
  text: string;
  status: "sending" | "queued" | "dismissed" | "stored";
}

interface Reply {
  id: string;
  asker: string;
  question: string;
  text: string;
}

interface Poll {
  id: string;
  kind: "poll" | "roll_call";
  question: string;
  options: string[];
  phase: "open" | "closed" | "published";
  result: { counts: number[]; station_count: number } | null;
}

interface PollRecord extends Poll {
  tally: NonNullable<Poll["result"]>;
}

type AnswerStatus = "sending" | "counted" | "missed" | "stored";

interface StudentQuestion {
  id: number;
  name: string;
  text: string;
  status: "waiting" | "declined" | Question["status"];
  called: boolean;
  reply: string | null;
}

// GET /api/classroom.
interface ClassroomStatus {
  links: string[];
  is_self_signed: boolean;
  student_count: number;
  student_limit: number;
  questions: StudentQuestion[];
  sent_question_ids: string[];
  called_student: string | null;
  answers: { poll_id: string; counts: number[]; address_count: number; unsent_count: number } | null;
}

interface FileTransfer {
  id: string;
  name: string;
  size_bytes: number;
  error: string | null;
}

interface OutgoingFile extends FileTransfer {
  state: "waiting" | "sending" | "repeating" | "finished" | "failed";
  sent_bytes: number;
  repeat_left_s: number | null;
}

interface IncomingFile extends FileTransfer {
  state: "receiving" | "interrupted" | "verifying" | "refused";
  received_bytes: number;
}

interface ReceivedFile {
  name: string;
  size_bytes: number;
  time_s: number;
}

interface FilesState {
  storing: boolean;
  quota_bytes: number;
  used_bytes: number;
  outgoing: OutgoingFile[];
  incoming: IncomingFile[];
  received: ReceivedFile[];
}

interface Chapter {
  start_ms: number;
  title: string;
}

interface Outage {
  speaker: string | null;
  duration_ms: number;
  video_start_ms: number;
  video_end_ms: number;
}

interface LessonState {
  is_recording: boolean;
  is_repaired: boolean;
  missing_bytes: { base: number; screen: number; camera: number };
  repair_progress: number;
  repair: {
    is_repairer: boolean;
    is_pending: boolean;
    owed_s: number | null;
    is_keeping: boolean;
    needs_confirmation: boolean;
  };
}

// GET /api/recordings/{id}. The list has no outages, chapters or warnings of a seminar.
interface RecordedSeminar {
  id: string;
  time_s: number;
  duration_ms: number;
  title: string;
  speakers: string[];
  recording: boolean;
  pinned: boolean;
  lost_ms: number;
  missing_sound_ms: number;
  missing_picture_bytes: number;
  outage_count: number;
  cut_off: boolean;
  outages?: Outage[];
  video: {
    state: "missing" | "outdated" | "exporting" | "failed" | "ready";
    progress?: number;
    error?: string;
    name?: string;
    url?: string;
    size_bytes?: number;
    duration_ms?: number;
    chapters?: Chapter[];
    warnings?: string[];
  };
}

// GET /api/recordings.
interface RecordingList {
  quota_mib: number | null;
  seminars: RecordedSeminar[];
  warnings: string[];
}

interface OwnStatus {
  floor: "idle" | "waiting" | "on_air";
  blind: boolean;
  description: string;
  wait_reason: "listening" | "claiming" | "all_slots_held" | "no_echo" | null;
  requested_media: MediaKind[] | null;
  grant: string | null;
  screen: { scene: number; page: number | null } | null;
  presenter: "idle" | "waiting" | "presenting";
  hand_over: { grant: string; status: "pending" | "accepted" | "refused" } | null;
  questions: Question[];
  answer: { counts: number[]; status: AnswerStatus } | null;
  called: boolean;
  countdown: OwnCountdown | null;
  undo_question_count: number;
  can_transmit: boolean;
  configured_inputs: MediaKind[];
  captured_media: MediaKind[];
  screen_sound_muted: boolean;
  screen_content_id: number;
  request_number: number | null;
  choices: SourceChoices;
  earlier_choices: SourceChoices;
  media_rates: { audio_kbps: number; video_kbps: number };
  playout_delay_ms: number;
}

interface SlotStats {
  received_packet_count: number;
  lost_packet_count: number;
  locally_lost_packet_count: number;
  source_silence_ms: (number | null)[];
  screen_age_ms: number | null;
  was_released: boolean;
  is_kept: boolean;
}

interface LinkStats {
  slots: SlotStats[];
  silence_ms: number | null;
  was_slot_held: boolean;
  fade_count: number;
  total_fade_ms: number;
  last_fade_ms: number | null;
  echo_delay_ms: number | null;
}

interface DeckState {
  id: string;
  name: string;
  page: number;
  page_count: number;
  placeholder_page: number | null;
  is_uploaded: boolean;
  upload_id: string | null;
  is_advancing: boolean;
  is_replaced_by_capture: boolean;
  problems: string[];
}

interface ShownDeck {
  id: number;
  page: number | null;
  page_count: number;
  shown_pages: number[];
}

interface AudioLoss {
  played_frame_count: number;
  lost_frame_count: number;
  gap_count: number;
  outage_frame_count: number;
  late_frame_count: number;
}

interface StationState {
  process_id: string;
  is_stopping: boolean;
  name: string;
  slots: SlotState[];
  title: string;
  presenter: string | null;
  presenter_grant: string | null;
  lost_presenter: string | null;
  pointer: (ScreenPosition & { scene: number }) | null;
  focus: { grant: string | null; scene: number; areas: FocusArea[] };
  unechoed_overlay?: Pick<StationState, "pointer" | "focus"> | null;
  questions: Question[];
  replies: Reply[];
  poll: Poll | null;
  poll_records: PollRecord[];
  called_question: string | null;
  slot_reserved: boolean;
  seminar_id: string | null;
  seminar_on_air: boolean;
  seminar_ended: boolean;
  ending_grants: string[];
  /** Only in the students' state, whose `own` describes the student and not the campus. */
  can_transmit?: boolean;
  deck: DeckState | null;
  files: FilesState;
  shown_decks: (ShownDeck | null)[];
  own: OwnStatus;
  link: LinkStats;
  audio_loss: AudioLoss;
  lesson: LessonState;
  local_drop_count: number;
  problems: { kind: string; message: string }[];
}

interface Navigator {
  keyboard?: { lock(keyCodes: string[]): Promise<void> };
}

interface HTMLVideoElement {
  captureStream?(): MediaStream;
  mozCaptureStream(): MediaStream;
}

// The globals of an audio worklet.
declare class AudioWorkletProcessor {
  port: MessagePort;
}
declare function registerProcessor(name: string, processor: typeof AudioWorkletProcessor): void;

interface SourceChoices {
  revision: number;
  media: MediaKind[] | null;
  captured_media: MediaKind[];
  screen_sound_muted: boolean;
  release_revision: number;
  removal_revisions: number[];
  presenter_release_revision: number;
  capture_revisions: number[];
  page_revision: number;
  description_revision: number;
}
